package io.tailwatch.model.wire;

import io.tailwatch.model.PositionBatch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The names that a stream has given. A map of boxed numbers would take twice the memory and three cache misses a position. */
final class NamesByNumber {
    /** Open addressing, at most half full. */
    private long[] numbers = new long[16];

    private @Nullable String[] names = new String[16];
    private int size;

    void put(long number, String name) {
        if (2 * size == numbers.length) {
            grow();
        }
        int at = placeOf(number);
        size += names[at] == null ? 1 : 0;
        numbers[at] = number;
        names[at] = name;
    }

    /** The same batch, with the names that are known. */
    PositionBatch name(PositionBatch batch) {
        if (size == 0) {
            return batch;
        }
        @Nullable String[] own = new String[batch.size()];
        for (int i = 0; i < own.length; i++) {
            own[i] = names[placeOf(batch.vehicles()[i])];
        }
        return new PositionBatch(batch.tick(), batch.vehicles(), batch.edgeIds(), batch.offsetsDm(), own);
    }

    void clear() {
        Arrays.fill(names, null);
        size = 0;
    }

    private void grow() {
        long[] oldNumbers = numbers;
        @Nullable String[] oldNames = names;
        numbers = new long[2 * oldNumbers.length];
        names = new String[numbers.length];
        size = 0;
        for (int i = 0; i < oldNames.length; i++) {
            String name = oldNames[i];
            if (name != null) {
                put(oldNumbers[i], name);
            }
        }
    }

    private int placeOf(long number) {
        int at = (int) ((number * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & (numbers.length - 1);
        while (names[at] != null && numbers[at] != number) {
            at = (at + 1) & (numbers.length - 1);
        }
        return at;
    }
}
