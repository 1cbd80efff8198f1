package io.tailwatch.cli;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** What a command printed, run in this JVM. Any servers that it starts are real processes. */
record Run(int exitCode, String out, String err) {
    /** The words of the command are split at spaces, and each {@code @} stands for the folder. */
    static Run of(Path folder, String command) {
        String[] args = words(folder, command).toArray(String[]::new);
        PrintStream realOut = System.out;
        PrintStream realErr = System.err;
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ByteArrayOutputStream err = new ByteArrayOutputStream();
        try {
            System.setOut(new PrintStream(out, true, StandardCharsets.UTF_8));
            System.setErr(new PrintStream(err, true, StandardCharsets.UTF_8));
            return new Run(Main.run(args), out.toString(StandardCharsets.UTF_8), err.toString(StandardCharsets.UTF_8));
        } finally {
            System.setOut(realOut);
            System.setErr(realErr);
        }
    }

    /** Starts a command as a process of its own, whose output has its errors too. */
    static Process start(Path folder, String command, String... jvmOptions) throws IOException {
        return prepare(folder, command, jvmOptions).start();
    }

    static ProcessBuilder prepare(Path folder, String command, String... jvmOptions) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Stream<String> jvm = Stream.of(
                        Stream.of(java, "-cp", System.getProperty("java.class.path")),
                        Stream.of(jvmOptions),
                        Stream.of(Main.class.getName()))
                .flatMap(part -> part);
        return new ProcessBuilder(Stream.concat(jvm, words(folder, command)).toList()).redirectErrorStream(true);
    }

    private static Stream<String> words(Path folder, String command) {
        return Arrays.stream(command.split(" ", -1)).map(word -> word.replace("@", folder.toString()));
    }

    /** Runs a command that must succeed, and returns its output. */
    static String succeeding(Path folder, String command) {
        Run run = of(folder, command);
        if (run.exitCode != 0) {
            throw new AssertionError(command + " failed: " + run);
        }
        return run.out;
    }
}
