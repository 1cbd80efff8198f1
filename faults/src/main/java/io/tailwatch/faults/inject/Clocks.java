package io.tailwatch.faults.inject;

import io.tailwatch.model.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.stream.Stream;

/** Gives each server a wall clock that can be set, with libfaketime. Monotonic clocks stay true. */
record Clocks(Path folder, Path library) {
    static Clocks in(Path folder) throws IOException {
        try (Stream<Path> places = Files.list(Path.of("/usr/lib"))) {
            return new Clocks(
                    folder,
                    places.map(place -> place.resolve("faketime/libfaketimeMT.so.1"))
                            .filter(Files::exists)
                            .findFirst()
                            .orElseThrow(() -> new BadInputException("clock faults need the libfaketime package")));
        }
    }

    private Path file(int server) {
        return folder.resolve("server-" + server + ".clock");
    }

    Map<String, String> environment(int server) throws IOException {
        set(server, 0);
        return Map.of(
                "LD_PRELOAD", library.toString(),
                "FAKETIME_TIMESTAMP_FILE", file(server).toString(),
                "FAKETIME_CACHE_DURATION", "1",
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                // Its repair of timed waits makes a JVM spin.
                "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                "NO_FAKE_STAT", "1");
    }

    /** Takes effect within two seconds. */
    void set(int server, int offsetSeconds) throws IOException {
        Path draft = Files.writeString(folder.resolve("clock.tmp"), "%+d\n".formatted(offsetSeconds));
        Files.move(draft, file(server), StandardCopyOption.ATOMIC_MOVE);
    }
}
