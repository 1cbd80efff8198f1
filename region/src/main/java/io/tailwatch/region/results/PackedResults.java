package io.tailwatch.region.results;

import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.BloomFilter;
import io.tailwatch.paths.store.HeapBytes;
import io.tailwatch.paths.store.Scratch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Results that can be found without being decoded: a head that is the caller's, the records of some {@link ResultRun}s, a hash
 * table with linear probing, a Bloom filter of its keys, and the table's number of slots. A slot is 0, or else this little-endian int64:
 *
 * <pre>
 * a set bit | 31 bits its query's key | 32 bits where the record's length is
 * </pre>
 *
 * @param bytes on the heap or in a mapped file
 */
record PackedResults(Scratch.Copy bytes) {
    private static final int FIXED_BYTES = 512;
    private static final int SLOTS_A_READ = 512;

    /** So many have six keys, and then about one other in fifty passes. */
    private static final int SLOTS_A_FILTER_WORD = 9;

    /** Looking a key up in a file takes as long as reading this much of the filter. */
    private static final int FILTER_WORDS_A_LOOKUP = 64;

    static long slotOf(int key, int start) {
        return Long.MIN_VALUE | (long) key << Integer.SIZE | start;
    }

    private static int keyIn(long slot) {
        return (int) (slot >>> Integer.SIZE) & Integer.MAX_VALUE;
    }

    /** @param leastBytes the table is made larger if need be */
    static PackedResults of(byte[] head, List<ResultRun> runs, int leastBytes) {
        int results = runs.stream().mapToInt(ResultRun::size).sum();
        long[] slots = new long[Math.max(results * 3 / 2 + 1, leastBytes / Long.BYTES)];
        long[] filter = new long[filterWords(slots.length)];
        int tableBytes = (slots.length + filter.length + 1) * Long.BYTES;
        int recordBytes = runs.stream().mapToInt(ResultRun::bytes).sum();
        ByteWriter out =
                ByteWriter.ofSize(head.length + recordBytes + tableBytes).raw(head, 0, head.length);
        for (ResultRun run : runs) {
            enter(run.slots, out.size(), slots, filter);
            run.moveTo(out);
        }
        int table = out.extend(tableBytes);
        ByteBuffer.wrap(out.array())
                .position(table)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer()
                .put(slots)
                .put(filter)
                .put(slots.length);
        return new PackedResults(new HeapBytes(out.toArray()));
    }

    private static int filterWords(int slots) {
        return Math.ceilDiv(slots, SLOTS_A_FILTER_WORD);
    }

    private static void enter(LongArrayList ofRun, int runStart, long[] slots, long[] filter) {
        for (int i = 0; i < ofRun.size(); i++) {
            int key = keyIn(ofRun.getLong(i));
            filter[BloomFilter.placeOf(key, filter.length)] |= BloomFilter.bitsOf(key);
            int at = BloomFilter.placeOf(key, slots.length);
            while (slots[at] != 0) {
                at = next(at, slots.length);
            }
            slots[at] = ofRun.getLong(i) + runStart;
        }
    }

    private static int next(int slot, int slots) {
        return slot + 1 == slots ? 0 : slot + 1;
    }

    /** Finds at least the records with these keys. It goes through the keys or the slots, whichever is less work. */
    Selection select(QueryKeys keys) {
        int slots = (int) bytes.longAt(bytes.length() - Long.BYTES);
        int table = bytes.length() - (slots + filterWords(slots) + 1) * Long.BYTES;
        LongArrayList found = keys.size() > slots / 4
                ? sift(keys.filter(), table, slots)
                : lookUp(likely(keys, table + slots * Long.BYTES, filterWords(slots)), table, slots);
        int size = 0;
        // A loop of its own, so that the records' cache misses overlap.
        for (int i = 0; i < found.size(); i++) {
            int start = (int) found.getLong(i);
            int length = ResultRun.LENGTH_BYTES + (char) bytes.longAt(start);
            found.set(i, (long) length << Integer.SIZE | start);
            size += length;
        }
        return new Selection(bytes, found, size);
    }

    /** A tick has dozens of parts, so nearly all keys are another's. */
    private IntArrayList likely(QueryKeys keys, int filterAt, int words) {
        boolean few = keys.size() * FILTER_WORDS_A_LOOKUP < words;
        HeapBytes filter = new HeapBytes(new byte[few ? 0 : words * Long.BYTES]);
        bytes.read(filterAt, filter.array(), 0, filter.length());
        IntArrayList likely = new IntArrayList();
        for (int i = 0; i < keys.size(); i++) {
            int key = keys.get(i);
            if (few || (~filter.longAt(BloomFilter.placeOf(key, words) * Long.BYTES) & BloomFilter.bitsOf(key)) == 0) {
                likely.add(key);
            }
        }
        return likely;
    }

    private LongArrayList lookUp(IntArrayList keys, int table, int slots) {
        LongArrayList found = new LongArrayList(keys.size());
        for (int i = 0; i < keys.size(); i++) {
            int key = keys.getInt(i);
            long slot;
            for (int at = BloomFilter.placeOf(key, slots);
                    (slot = bytes.longAt(table + at * Long.BYTES)) != 0;
                    at = next(at, slots)) {
                if (keyIn(slot) == key) {
                    found.add(slot);
                }
            }
        }
        return found;
    }

    private LongArrayList sift(BloomFilter filter, int table, int slots) {
        LongArrayList found = new LongArrayList(slots / 4);
        HeapBytes read = new HeapBytes(new byte[Math.min(slots, SLOTS_A_READ) * Long.BYTES]);
        long[] passed = new long[Math.min(slots, SLOTS_A_READ)];
        for (int from = 0; from < slots; from += SLOTS_A_READ) {
            int count = Math.min(SLOTS_A_READ, slots - from);
            bytes.read(table + from * Long.BYTES, read.array(), 0, count * Long.BYTES);
            int kept = 0;
            for (int i = 0; i < count; i++) {
                long slot = read.longAt(i * Long.BYTES);
                passed[kept] = slot;
                kept += filter.mayHave(keyIn(slot)) ? (int) (slot >>> (Long.SIZE - 1)) : 0;
            }
            found.addElements(found.size(), passed, 0, kept);
        }
        return found;
    }

    /**
     * @param spans for each record, its length and then where it starts, in 32 bits each
     * @param size how many bytes {@link #write} adds
     */
    record Selection(Scratch.Copy bytes, LongArrayList spans, int size) {
        /** Copies out the records, each behind its length. */
        void write(ByteWriter out) {
            int at = out.extend(size);
            for (int i = 0; i < spans.size(); i++) {
                int length = (int) (spans.getLong(i) >>> Integer.SIZE);
                bytes.read((int) spans.getLong(i), out.array(), at, length);
                at += length;
            }
        }
    }

    /** Not a copy, if they are on the heap. */
    byte[] toArray() {
        return bytes instanceof HeapBytes heap ? heap.array() : copy();
    }

    byte[] copy() {
        byte[] whole = new byte[bytes.length()];
        bytes.read(0, whole, 0, whole.length);
        return whole;
    }

    boolean isOnHeap() {
        return bytes instanceof HeapBytes;
    }

    long heapBytes() {
        return FIXED_BYTES + (isOnHeap() ? bytes.length() : 0L);
    }

    long fileBytes() {
        return isOnHeap() ? 0 : bytes.length();
    }
}
