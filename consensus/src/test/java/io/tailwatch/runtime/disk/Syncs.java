package io.tailwatch.runtime.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;

/** Sees which files and folders this JVM syncs. */
public final class Syncs {
    public interface Action {
        void run() throws IOException;
    }

    private Syncs() {}

    public static List<Path> during(Action action) throws IOException {
        Path dump = Files.createTempFile("syncs", ".jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            action.run();
            recording.stop();
            recording.dump(dump);
            return RecordingFile.readAllEvents(dump).stream()
                    .map(event -> Path.of(event.getString("path")))
                    .toList();
        } finally {
            Files.delete(dump);
        }
    }
}
