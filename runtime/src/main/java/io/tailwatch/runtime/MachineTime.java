package io.tailwatch.runtime;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;

/** The time of all this machine's cores, and the part of it in which they had work but its host ran others, in the kernel's units. */
public record MachineTime(long all, long stolen) {
    public static final MachineTime UNKNOWN = new MachineTime(0, 0);

    private static final Pattern NUMBER = Pattern.compile("\\d{1,18}");

    /** It never waits for a disk. Only Linux tells. */
    static MachineTime read() {
        try (BufferedReader stat = Files.newBufferedReader(Path.of("/proc/stat"))) {
            return parse(String.valueOf(stat.readLine()));
        } catch (IOException notLinux) {
            return UNKNOWN;
        }
    }

    /** The line has user, nice, system, idle, iowait, irq, softirq and steal. */
    static MachineTime parse(String line) {
        long[] times = NUMBER.matcher(line)
                .results()
                .mapToLong(number -> Long.parseLong(number.group()))
                .toArray();
        return times.length < 8
                ? UNKNOWN
                : new MachineTime(Arrays.stream(times, 0, 8).sum(), times[7]);
    }
}
