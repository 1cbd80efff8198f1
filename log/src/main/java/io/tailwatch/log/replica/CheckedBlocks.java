package io.tailwatch.log.replica;

import io.tailwatch.paths.store.Scratch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * Bytes in a mapped file, in blocks that each carry a check. The kernel may drop a page and bring back something else
 * at any moment, so every read checks the blocks that it used, after using them. A block is two cache lines, which the
 * processor fetches together.
 *
 * <pre>
 * 120 bytes | int64 the block's serial, minus the sum of those 15 int64s
 * </pre>
 *
 * <p>A serial is odd, and names the whole copy by its checksum and the block by its place. So zeros fail the check, and so
 * do an older or misplaced block and any change within one int64.
 */
final class CheckedBlocks implements Scratch.Copy {
    static final int BLOCK_BYTES = 128;
    static final int PAYLOAD_BYTES = BLOCK_BYTES - Long.BYTES;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final ByteBuffer blocks;
    private final int length;
    private final long firstSerial;
    private final Supplier<Scratch.DamagedException> damaged;
    private final Runnable release;

    CheckedBlocks(
            ByteBuffer blocks,
            int length,
            long firstSerial,
            Supplier<Scratch.DamagedException> damaged,
            Runnable release) {
        this.blocks = blocks.order(ByteOrder.LITTLE_ENDIAN);
        this.length = length;
        this.firstSerial = firstSerial;
        this.damaged = damaged;
        this.release = release;
    }

    static long firstSerial(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes);
        return checksum.getValue() << Integer.SIZE | 1;
    }

    private static long serial(long firstSerial, long block) {
        return firstSerial + 2 * block;
    }

    /** Fills the buffer with the blocks of these bytes from {@code firstBlock} on. Past their end it keeps what it held. */
    static void encode(byte[] bytes, long firstSerial, int firstBlock, ByteBuffer into) {
        into.order(ByteOrder.LITTLE_ENDIAN);
        for (int i = 0; i < into.limit() / BLOCK_BYTES; i++) {
            int start = i * BLOCK_BYTES;
            int from = Math.min(bytes.length, (firstBlock + i) * PAYLOAD_BYTES);
            into.put(start, bytes, from, Math.min(PAYLOAD_BYTES, bytes.length - from));
            into.putLong(start + PAYLOAD_BYTES, serial(firstSerial, firstBlock + i) - sum(into, start));
        }
    }

    @Override
    public int length() {
        return length;
    }

    @Override
    public long longAt(int at) {
        try {
            long value = uncheckedLongAt(at);
            checkAround(at, -1);
            return value;
        } catch (InternalError unreadablePage) {
            throw damaged.get();
        }
    }

    @Override
    public void longsAt(int[] places, int count, long[] values) {
        try {
            // This loop does nothing but load both lines of each block, so that many of its cache misses overlap.
            for (int i = 0; i < count; i++) {
                int start = places[i] / PAYLOAD_BYTES * BLOCK_BYTES;
                values[i] = blocks.getLong(start) + blocks.getLong(start + PAYLOAD_BYTES);
            }
            for (int i = 0; i < count; i++) {
                values[i] = uncheckedLongAt(places[i]);
            }
            for (int i = 0, checked = -1; i < count; i++) {
                checked = checkAround(places[i], checked);
            }
        } catch (InternalError unreadablePage) {
            throw damaged.get();
        }
    }

    /** Checks the one or two blocks of the int64 at this place, but for one that has just been, and gives the last. */
    private int checkAround(int at, int checked) {
        int last = (at + Long.BYTES - 1) / PAYLOAD_BYTES;
        for (int block = at / PAYLOAD_BYTES; block <= last; block++) {
            if (block != checked) {
                check(block);
            }
        }
        return last;
    }

    private long uncheckedLongAt(int at) {
        int block = at / PAYLOAD_BYTES;
        int ownBytes = (block + 1) * PAYLOAD_BYTES - at;
        int place = at + block * Long.BYTES;
        long value = blocks.getLong(place);
        if (ownBytes < Long.BYTES) {
            // The rest lies beyond the check.
            long rest = -1L << (ownBytes * Byte.SIZE);
            value = (value & ~rest) | (blocks.getLong(place + Long.BYTES) & rest);
        }
        return value;
    }

    @Override
    public void read(int from, byte[] into, int at, int length) {
        try {
            readChecked(from, into, at, length);
        } catch (InternalError unreadablePage) {
            throw damaged.get();
        }
    }

    private void readChecked(int from, byte[] into, int at, int length) {
        for (int done = 0, block = from / PAYLOAD_BYTES; done < length; block++) {
            int count = Math.min(length - done, (block + 1) * PAYLOAD_BYTES - from - done);
            if (count == PAYLOAD_BYTES) {
                copyWhole(block, into, at + done);
            } else {
                blocks.get(from + done + block * Long.BYTES, into, at + done, count);
                check(block);
            }
            done += count;
        }
    }

    /** Checks the words as it copies them, so that they are read only once. */
    private void copyWhole(int block, byte[] into, int at) {
        int start = block * BLOCK_BYTES;
        long sum = blocks.getLong(start + PAYLOAD_BYTES);
        for (int i = 0; i < PAYLOAD_BYTES; i += Long.BYTES) {
            long word = blocks.getLong(start + i);
            LONGS.set(into, at + i, word);
            sum += word;
        }
        if (sum != serial(firstSerial, block)) {
            throw damaged.get();
        }
    }

    @Override
    public void release() {
        release.run();
    }

    private void check(int block) {
        int start = block * BLOCK_BYTES;
        if (sum(blocks, start) + blocks.getLong(start + PAYLOAD_BYTES) != serial(firstSerial, block)) {
            throw damaged.get();
        }
    }

    private static long sum(ByteBuffer blocks, int start) {
        long sum = 0;
        for (int at = 0; at < PAYLOAD_BYTES; at += Long.BYTES) {
            sum += blocks.getLong(start + at);
        }
        return sum;
    }
}
