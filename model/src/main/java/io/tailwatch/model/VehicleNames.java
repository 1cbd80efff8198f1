package io.tailwatch.model;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Names} of a list of vehicles, by index, as UTF-8 in one array. A vehicle that has none has an empty one.
 * Immutable.
 */
public final class VehicleNames {
    /** For a list of any length. */
    public static final VehicleNames NONE = new VehicleNames(new byte[0], new int[1], 0);

    private final byte[] utf8;

    /** Where each name starts, and then where the last ends. */
    private final int[] starts;

    private final int size;

    private VehicleNames(byte[] utf8, int[] starts, int size) {
        this.utf8 = utf8;
        this.starts = starts;
        this.size = size;
    }

    /** A null stands for no name. */
    public static VehicleNames of(@Nullable String... names) {
        int chars = 0;
        for (String name : names) {
            chars += name == null ? 0 : name.length();
        }
        Builder all = new Builder(chars == 0 ? 0 : names.length + 1, chars);
        for (int i = 0; i < names.length; i++) {
            all.set(i, names[i]);
        }
        return all.build();
    }

    /** A view. Each name runs from its start to the next one's, and the last start is the end of a name that is not empty. */
    public static VehicleNames within(byte[] utf8, int[] starts) {
        return starts.length == 1 ? NONE : new VehicleNames(utf8, starts, starts.length - 1);
    }

    /** No vehicle from this index on has a name. */
    public int size() {
        return size;
    }

    /** Whether no vehicle has a name. */
    public boolean isEmpty() {
        return size == 0;
    }

    /** Of all the names together. */
    public int bytes() {
        return starts[size] - starts[0];
    }

    public boolean has(int index) {
        return length(index) > 0;
    }

    /** In bytes. */
    public int length(int index) {
        return index < size ? starts[index + 1] - starts[index] : 0;
    }

    /** Where the name lies in {@link #array}. */
    public int start(int index) {
        return starts[Math.min(index, size)];
    }

    /** Not a copy. */
    public byte[] array() {
        return utf8;
    }

    /** A copy, which is empty if the vehicle has no name. */
    public byte[] utf8(int index) {
        return Arrays.copyOfRange(utf8, start(index), start(index) + length(index));
    }

    public @Nullable String name(int index) {
        return has(index) ? new String(utf8, starts[index], length(index), StandardCharsets.UTF_8) : null;
    }

    /** The names at these indexes. */
    public VehicleNames select(int[] indexes) {
        Builder selected = new Builder();
        for (int i = 0; i < indexes.length && !isEmpty(); i++) {
            selected.set(i, this, indexes[i]);
        }
        return selected.build();
    }

    /** Takes names in rising order of their indexes. An index that is left out has none, and costs nothing until one follows. */
    public static final class Builder {
        private byte[] utf8;
        private int[] starts;
        private int size;

        public Builder() {
            this(0, 0);
        }

        public Builder(int expectedNames, int expectedBytes) {
            utf8 = new byte[expectedBytes];
            starts = new int[expectedNames + 1];
        }

        public void set(int index, @Nullable String name) {
            if (name != null) {
                byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
                set(index, bytes, 0, bytes.length);
            }
        }

        public void set(int index, VehicleNames others, int theirIndex) {
            set(index, others.utf8, others.start(theirIndex), others.length(theirIndex));
        }

        /** The bytes are copied, and must be well-formed UTF-8. */
        public void set(int index, byte[] source, int from, int length) {
            if (length == 0) {
                return;
            }
            if (index < size) {
                throw new IllegalArgumentException("name " + index + " comes after name " + (size - 1));
            }
            int end = starts[size];
            if (index + 1 >= starts.length) {
                starts = Arrays.copyOf(starts, 2 * (index + 1));
            }
            if (length > utf8.length - end) {
                utf8 = Arrays.copyOf(utf8, Math.addExact(end + length, end));
            }
            Bytes.copy(source, from, utf8, end, length);
            while (size < index) {
                starts[++size] = end;
            }
            starts[++size] = end + length;
        }

        /** Of the names so far. */
        public int bytes() {
            return starts[size];
        }

        /** It shares the builder's arrays, and so lasts until {@link #clear}. */
        public VehicleNames build() {
            return size == 0 ? NONE : new VehicleNames(utf8, starts, size);
        }

        public void clear() {
            size = 0;
        }
    }
}
