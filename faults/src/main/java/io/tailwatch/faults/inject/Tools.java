package io.tailwatch.faults.inject;

import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Runs the system's programs. */
final class Tools {
    private Tools() {}

    /** Gives what the program wrote. */
    static String run(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output.strip());
        }
        return output;
    }
}
