package io.tailwatch.roads.distance;

import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.Objects;

/**
 * Reads a section of the index, which lies outside the heap and is freed only when nothing refers to it. A segment checks its class,
 * its owner and its state at each read. In some processes the compiler leaves that inside loops, whose cache misses then overlap half
 * as well. So reads go through a constant segment, for which those checks fold away, and only the section's bounds are checked.
 */
final class Table {
    @SuppressWarnings("restricted")
    static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private final MemorySegment section;
    private final long start;
    private final long size;

    Table(MemorySegment section) {
        if (!section.isNative()) {
            throw new IllegalArgumentException("A section must lie outside the heap");
        }
        this.section = section;
        start = section.address();
        size = section.byteSize();
    }

    long byteSize() {
        return size;
    }

    /** Where so many of its bytes lie in {@link #MEMORY}. Call {@link #keep} after reading them. */
    long address(long offset, int bytes) {
        return start + Objects.checkIndex(offset, size - bytes + 1);
    }

    /** The section is not freed before this. */
    @SuppressWarnings("ReachabilityFenceUsage") // A read that throws has read nothing.
    void keep() {
        Reference.reachabilityFence(section);
    }

    /** Only within bytes whose {@link #address} was asked for. */
    static char charIn(long address) {
        return MEMORY.get(JAVA_CHAR_UNALIGNED, address);
    }

    char charAt(long offset) {
        char value = charIn(address(offset, Character.BYTES));
        keep();
        return value;
    }

    int intAt(long offset) {
        int value = MEMORY.get(JAVA_INT_UNALIGNED, address(offset, Integer.BYTES));
        keep();
        return value;
    }

    long longAt(long offset) {
        long value = MEMORY.get(JAVA_LONG_UNALIGNED, address(offset, Long.BYTES));
        keep();
        return value;
    }
}
