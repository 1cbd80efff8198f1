package io.tailwatch.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The nice level of the JVM's own threads, which have no {@link Thread}. Only Linux has one for each thread. */
public final class Niceness {
    private static final int OF_ONE_TASK = 0;
    private static final @Nullable MethodHandle SET = Libc.function("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);

    private Niceness() {}

    /** For the threads whose names start so, and those that they start later. */
    public static void lower(String namePrefix, int level) {
        for (File task : Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
            if (SET != null && name(task).startsWith(namePrefix)) {
                try {
                    int _ = (int) SET.invokeExact(OF_ONE_TASK, Integer.parseInt(task.getName()), level);
                } catch (Throwable impossible) {
                    throw new IllegalStateException(impossible);
                }
            }
        }
    }

    private static String name(File task) {
        try {
            return Files.readString(task.toPath().resolve("comm"));
        } catch (IOException ended) {
            return "";
        }
    }
}
