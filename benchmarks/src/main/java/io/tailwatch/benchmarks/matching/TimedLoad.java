package io.tailwatch.benchmarks.matching;

import io.tailwatch.benchmarks.rig.Cpu;
import io.tailwatch.benchmarks.rig.ShardSet;
import io.tailwatch.engine.Engine;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.handoff.PathSink;
import io.tailwatch.paths.map.RegionView;
import java.util.concurrent.atomic.LongAdder;

/** Loads an engine just as a server does. */
final class TimedLoad {
    /** As many as a small cluster has. */
    static final int SHARDS = 12;

    private TimedLoad() {}

    /** Returns the CPU nanoseconds spent inside the engine: decoding the replies is not matching. */
    static long run(Engine engine, PathRoster roster, RegionView want, ShardSet shards, Cpu meter) {
        byte[][] replies = shards.replies(roster, want);
        TimedSink sink = new TimedSink(engine, new LongAdder());
        long begun = meter.total(() -> engine.beginLoad(want.tick(), meter));
        roster.apply(want, replies, sink, meter);
        return begun + sink.nanos.sum() + meter.total(() -> engine.endLoad(meter));
    }

    /** The short calls are timed by the wall clock, as reading a thread's CPU time costs more than they do. */
    private record TimedSink(Engine engine, LongAdder nanos) implements PathSink {
        @Override
        public void remove(int slot) {
            long start = System.nanoTime();
            engine.remove(slot);
            nanos.add(System.nanoTime() - start);
        }

        @Override
        public int add(VehiclePath path) {
            long start = System.nanoTime();
            int slot = engine.add(path);
            nanos.add(System.nanoTime() - start);
            return slot;
        }

        @Override
        public void append(int[] slots, long[] points, int count) {
            nanos.add(Cpu.nanos(() -> engine.append(slots, points, count)));
        }
    }
}
