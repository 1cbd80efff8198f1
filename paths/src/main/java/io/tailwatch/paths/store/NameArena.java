package io.tailwatch.paths.store;

import io.tailwatch.model.Bytes;
import io.tailwatch.model.VehicleNames;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Names end to end in pages, each as its length and its UTF-8. A name is known by its address, which is never 0. */
final class NameArena {
    static final int NONE = 0;

    private static final int PAGE_BYTES = 1 << 16;

    /** Addresses count in these, so that an int reaches 16 GB. */
    private static final int UNIT = 8;

    private static final int UNITS_A_PAGE = PAGE_BYTES / UNIT;
    private static final VarHandle LENGTHS =
            MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[][] pages = {};
    private int pageCount;
    private int next = NONE + 1;

    /** What a name of this length takes. */
    static int bytesFor(int length) {
        return Math.ceilDiv(Character.BYTES + length, UNIT) * UNIT;
    }

    int add(VehicleNames names, int index) {
        return add(names.array(), names.start(index), names.length(index));
    }

    int add(NameArena other, int address) {
        return add(other.page(address), start(address), other.length(address));
    }

    int add(byte[] utf8, int from, int length) {
        int units = bytesFor(length) / UNIT;
        if (next % UNITS_A_PAGE + units > UNITS_A_PAGE) {
            next += UNITS_A_PAGE - next % UNITS_A_PAGE;
        }
        int address = next;
        next = Math.addExact(next, units);
        if (address / UNITS_A_PAGE == pageCount) {
            pages = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount + 1);
            pages[pageCount++] = new byte[PAGE_BYTES];
        }
        LENGTHS.set(page(address), start(address) - Character.BYTES, (char) length);
        Bytes.copy(utf8, from, page(address), start(address), length);
        return address;
    }

    /** Takes back the name that was added last. */
    void removeLast(int address) {
        next = address;
    }

    boolean isAt(int address, VehicleNames names, int index) {
        return address != NONE && isAt(address, names.array(), names.start(index), names.length(index));
    }

    boolean areEqual(int address, int other) {
        return address == other || isAt(address, page(other), start(other), length(other));
    }

    private boolean isAt(int address, byte[] utf8, int from, int length) {
        int start = start(address);
        return Arrays.equals(page(address), start, start + length(address), utf8, from, from + length);
    }

    void copy(int address, VehicleNames.Builder into, int index) {
        into.set(index, page(address), start(address), length(address));
    }

    String text(int address) {
        return new String(page(address), start(address), length(address), StandardCharsets.UTF_8);
    }

    int length(int address) {
        return (char) LENGTHS.get(page(address), start(address) - Character.BYTES);
    }

    /** With the names that nothing refers to any more. */
    long usedBytes() {
        return (long) UNIT * (next - 1);
    }

    private byte[] page(int address) {
        return pages[address / UNITS_A_PAGE];
    }

    private static int start(int address) {
        return address % UNITS_A_PAGE * UNIT + Character.BYTES;
    }
}
