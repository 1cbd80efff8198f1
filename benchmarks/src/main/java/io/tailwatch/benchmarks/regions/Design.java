package io.tailwatch.benchmarks.regions;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** A way to spread the matching over servers. */
interface Design {
    /** What one tick cost each server, and a digest of its results on which all designs must agree. */
    final class Tally {
        /** CPU time from the tick's close to its results. */
        final long[] urgentNanos;

        /** CPU time between ticks: handoff, planning and profiling. */
        final long[] leisureNanos;

        final LongAdder queryBytes = new LongAdder();

        final LongAdder probes = new LongAdder();
        final LongAdder probeNanos = new LongAdder();
        final LongAdder resultDigest = new LongAdder();
        long pathBytes;
        long serveNanos;

        /** The part of all servers' time after the close in which they load paths. */
        long loadNanos;

        long migrated;
        long lookups;
        boolean newMap;

        Tally(int servers) {
            urgentNanos = new long[servers];
            leisureNanos = new long[servers];
        }

        long nanos(int server) {
            return urgentNanos[server] + leisureNanos[server];
        }

        @Override
        public String toString() {
            return "after the close %s | between ticks %s | probes %d | serve %d | migrated %d%s"
                    .formatted(
                            spread(urgentNanos),
                            spread(leisureNanos),
                            probes.sum(),
                            serveNanos / 1_000_000,
                            migrated,
                            newMap ? " | new map" : "");
        }

        private static String spread(long[] nanos) {
            long most = Arrays.stream(nanos).max().orElseThrow();
            return "mean %3d ms, most %4d on %2d"
                    .formatted(
                            Arrays.stream(nanos).sum() / nanos.length / 1_000_000,
                            most / 1_000_000,
                            Arrays.stream(nanos).boxed().toList().indexOf(most));
        }

        void result(long query, long[] vehicles, long[] scoresDm) {
            resultDigest.add((2 * query + 1) * (31L * Arrays.hashCode(vehicles) + Arrays.hashCode(scoresDm)));
        }
    }

    /** Matches a sealed tick and prepares the next. */
    void step(long tick, Tally tally);
}
