package io.tailwatch.tools.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;

/** Reads several parts of an archive at once. */
final class Parallel {
    private Parallel() {}

    interface Part<T> {
        T read(int number) throws IOException;
    }

    static <T> List<T> map(int count, Part<T> part) {
        return IntStream.range(0, count)
                .parallel()
                .mapToObj(number -> {
                    try {
                        return part.read(number);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                })
                .toList();
    }
}
