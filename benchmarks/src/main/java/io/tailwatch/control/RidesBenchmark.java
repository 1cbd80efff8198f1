package io.tailwatch.control;

import io.tailwatch.benchmarks.rig.Cpu;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Times what every server does for a ride: the control log's commands that start it, and those that forget it. The arguments are the
 * rides that stand and those that start each second. Four fifths start in the largest requests, and later the rest.
 */
public final class RidesBenchmark {
    private static final int FEED_SIZE = 1000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final int standing;
    private final int meanTicks;
    private ControlState state = ControlState.founding(new ClusterConfig(
            ClusterConfig.FORMAT, "c", List.of(new Member(0, "127.0.0.1", 1, 2)), 1, 60, Schedule.WALL, "cost"));
    private long tick = 1000;
    private long nextId;
    private long nanos;
    private long bytes;

    private RidesBenchmark(int standing, int eachSecond) {
        this.standing = standing;
        meanTicks = standing / eachSecond;
    }

    public static void main(String[] args) {
        int standing = Integer.parseInt(args[0]);
        int eachSecond = Integer.parseInt(args[1]);
        RidesBenchmark rides = new RidesBenchmark(standing, eachSecond);
        rides.pass(1, 0);
        rides.start(standing / 5 * 4);
        rides.report("first requests", standing / 5 * 4);
        rides.pass(Draft.ENDED_KEPT_TICKS + 20, eachSecond);
        rides.report("warm-up", (Draft.ENDED_KEPT_TICKS + 20) * eachSecond);
        rides.pass(60, eachSecond);
        rides.report("turnover", 60 * eachSecond);
        rides.start(standing / 5);
        rides.report("jump", standing / 5);
    }

    private void pass(int ticks, int eachSecond) {
        for (int i = 0; i < ticks; i++) {
            apply(Command.Leap.at(1000 * ++tick, "c", true));
            apply(new Command.Fix(tick));
            start(eachSecond);
        }
    }

    private void start(int count) {
        for (int left = count; left > 0; left -= Query.MAX_PER_REQUEST) {
            List<Query> queries = new ArrayList<>();
            while (queries.size() < Math.min(left, Query.MAX_PER_REQUEST)) {
                String feed = "rides-of-district-" + random.nextInt(standing / FEED_SIZE);
                long until = tick + 1 + random.nextInt(2 * meanTicks);
                queries.add(new Query(nextId++, random.nextLong() >>> 1, 10, feed, List.of(), Query.AT_ONCE, until));
            }
            apply(new Command.AddQueries(
                    tick, QueryCodec.encode(queries), state.version(), QueryLimit.NONE, true, Command.AT_ONCE));
        }
    }

    private void apply(Command command) {
        byte[] entry = Json.write(command);
        bytes -= Cpu.allocatedBytes();
        nanos += Cpu.nanos(() -> {
            Transition.Outcome outcome = Transition.apply(state, entry);
            if (outcome.reply().refusal() != null) {
                throw new IllegalStateException(outcome.reply().message());
            }
            state = outcome.state();
        });
        bytes += Cpu.allocatedBytes();
    }

    private void report(String phase, int rides) {
        System.out.printf(
                "%-14s %5.1f microseconds and %5d bytes of garbage a ride | state %08x%n",
                phase, nanos / 1e3 / rides, bytes / rides, Arrays.hashCode(state.snapshot()));
        nanos = 0;
        bytes = 0;
    }
}
