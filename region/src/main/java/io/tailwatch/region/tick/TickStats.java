package io.tailwatch.region.tick;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * What one tick cost this server, its follow-up planning included.
 *
 * @param positions saved in the whole cluster, or -1 if a shard was left out
 * @param loadedMs when its paths were loaded, counted from the scheduled close; 0 on the manual clock
 * @param searchedMs when every region had finished searching, counted likewise
 * @param readCpuMs CPU time that this server's shards spent on answering regions
 */
public record TickStats(
        long tick,
        long map,
        long positions,
        int paths,
        long lookups,
        long migrated,
        double matchCpuMs,
        double readCpuMs,
        double processCpuMs,
        long loadedMs,
        long searchedMs) {
    private static final OperatingSystemMXBean PROCESS =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    public static long processCpuNanos() {
        return PROCESS.getProcessCpuTime();
    }
}
