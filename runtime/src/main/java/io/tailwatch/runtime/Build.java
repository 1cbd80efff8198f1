package io.tailwatch.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** Which release this is. */
public final class Build {
    public static final String VERSION = read("version.txt");

    /** It ends in {@code -dirty} if files had been changed, and is {@code unknown} if they were not in a Git checkout. */
    public static final String COMMIT = read("commit.txt");

    private Build() {}

    private static String read(String name) {
        try (InputStream in = Build.class.getResourceAsStream(name)) {
            return new String(Objects.requireNonNull(in, name).readAllBytes(), StandardCharsets.UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
