package io.tailwatch.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** Which release this is. */
public final class Build {
    public static final String VERSION = read("version");

    /** It ends in {@code -dirty} if files had been changed, and is {@code unknown} if they were not in a Git checkout. */
    public static final String COMMIT = read("commit");

    private Build() {}

    private static String read(String name) {
        try (InputStream in = Build.class.getResourceAsStream("version.properties")) {
            Properties properties = new Properties();
            properties.load(in);
            String value = properties.getProperty(name, "");
            return value.startsWith("${") ? "unknown" : value;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
