package io.tailwatch.paths.store;

import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Room outside the heap for bytes that never change and need not outlive the process. */
public interface Scratch {
    /** Leaves everything on the heap. */
    Scratch NONE = _ -> null;

    /** Bytes that were read back are not those that were written. */
    final class DamagedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        public DamagedException(String message) {
            super(message);
        }
    }

    /** A read gives the bytes that were copied, or throws {@link DamagedException}. */
    interface Copy {
        int length();

        /** Little-endian. */
        long longAt(int at);

        /** The same at the first {@code count} places, whose cache misses then overlap. */
        default void longsAt(int[] places, int count, long[] values) {
            for (int i = 0; i < count; i++) {
                values[i] = longAt(places[i]);
            }
        }

        void read(int from, byte[] into, int at, int length);

        /** Gives the room back. The bytes must not be read again. */
        void release();
    }

    /**
     * Null if the bytes had better stay on the heap.
     *
     * @throws java.io.UncheckedIOException if the disk refuses them
     */
    @Nullable
    Copy copy(byte[] bytes);

    /** What its copies take of the disk. */
    default long heldBytes() {
        return 0;
    }

    /** What a read of any copy has found wrong. */
    default Optional<DamagedException> damage() {
        return Optional.empty();
    }

    default Stream<String> problems() {
        return damage().map(found -> found.getMessage() + ", and restart the server to end this report").stream();
    }
}
