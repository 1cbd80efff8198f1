package io.tailwatch.transport.detector;

import io.tailwatch.runtime.Loop;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness.Verdict;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;

/** Failure detectors on simulated time, which can be paused, ended and cut off. */
final class SteppedDetectors {
    final SimulatedTime time;
    final SplittableRandom random;
    final List<FailureDetector> all = new ArrayList<>();
    final Set<Integer> ended = new HashSet<>();
    final long[] pausedUntil;
    final long[] monotonicErrors;
    final long[] wallErrors;

    /** Every server that some other has judged so since the start was over. */
    final Set<Integer> suspected = new HashSet<>();

    final Set<Integer> lost = new HashSet<>();
    BiPredicate<Integer, Integer> cut = (_, _) -> false;

    /** How much longer a note takes from one server to another. */
    ToLongBiFunction<Integer, Integer> oneWayMillis;

    /** Whether the cut turns connections away, as a firewall may. */
    boolean rejects;

    /** False, for servers that start from now on, is as on the manual clock. */
    boolean needsTime = true;

    long notes;
    long bytes;

    private final Loop loop;
    private long runs;

    SteppedDetectors(int servers, long seed) {
        this(servers, seed, _ -> "");
    }

    SteppedDetectors(int servers, long seed, IntFunction<String> zoneOf) {
        this(servers, seed, zoneOf, (_, _) -> 0);
    }

    SteppedDetectors(
            int servers, long seed, IntFunction<String> zoneOf, ToLongBiFunction<Integer, Integer> oneWayMillis) {
        this.oneWayMillis = oneWayMillis;
        monotonicErrors = new long[servers];
        wallErrors = new long[servers];
        time = new SimulatedTime(seed, Instant.parse("2027-01-01T00:00:00Z"));
        random = new SplittableRandom(seed);
        loop = time.newLoop("all");
        pausedUntil = new long[servers];
        var members = new MemberList(
                0,
                IntStream.range(0, servers)
                        .mapToObj(id -> new Member(id, "", 0, 0, zoneOf.apply(id)))
                        .toList());
        for (int id = 0; id < servers; id++) {
            int self = id;
            all.add(newDetector(self, members));
            loop.after(Duration.ofMillis(random.nextInt(100)), () -> step(self));
        }
        time.advance(Duration.ofSeconds(3));
        suspected.clear();
        lost.clear();
    }

    private FailureDetector newDetector(int self, MemberList members) {
        long offset = random.nextLong();
        var detector = new FailureDetector(
                new FailureDetector.Setup(
                        self, needsTime, ClusterConfig.USUAL_REPLICAS, members, _ -> {}, linksOf(self)),
                () -> time.nanos() + offset + monotonicErrors[self],
                () -> time.wall().instant().plusNanos(wallErrors[self]),
                ++runs);
        detector.onVerdict(() -> IntStream.range(0, all.size()).forEach(other -> {
            if (detector.verdict(other) != Verdict.UP && other != self) {
                (detector.verdict(other) == Verdict.LOST ? lost : suspected).add(other);
            }
        }));
        return detector;
    }

    void restart(int server) {
        all.set(server, newDetector(server, all.get(server).memberList()));
    }

    void pause(int server, long millis) {
        pausedUntil[server] = Math.max(pausedUntil[server], time.nanos() + millis * DetectorTimes.MILLI);
    }

    /** The milliseconds until the condition holds, or a minute. */
    long millisUntil(BooleanSupplier condition) {
        long millis = 0;
        for (; millis < 60_000 && !condition.getAsBoolean(); millis += 5) {
            time.advance(Duration.ofMillis(5));
        }
        return millis;
    }

    boolean othersSay(Verdict verdict, int server) {
        return IntStream.range(0, all.size())
                .allMatch(
                        id -> id == server || ended.contains(id) || all.get(id).verdict(server) == verdict);
    }

    boolean allUp() {
        return all.stream().allMatch(detector -> IntStream.range(0, all.size()).allMatch(detector::isUp));
    }

    private void step(int server) {
        whenAwake(server, () -> {
            all.get(server).step();
            loop.after(Duration.ofNanos(DetectorTimes.STEP + random.nextInt(200_000)), () -> step(server));
        });
    }

    private void whenAwake(int server, Runnable task) {
        if (pausedUntil[server] > time.nanos()) {
            loop.after(Duration.ofNanos(pausedUntil[server] - time.nanos()), () -> whenAwake(server, task));
        } else if (!ended.contains(server)) {
            task.run();
        }
    }

    private NoteLinks linksOf(int self) {
        return new NoteLinks() {
            @Override
            public void send(int server, byte[] note) {
                notes++;
                bytes += note.length;
                if (!cut.test(self, server)) {
                    loop.after(
                            Duration.ofNanos(random.nextInt(100_000, 3_000_000))
                                    .plusMillis(oneWayMillis.applyAsLong(self, server)),
                            () -> whenAwake(server, () -> all.get(server).receive(self, note)));
                }
            }

            @Override
            public boolean refuses(int server) {
                return ended.contains(server) || (rejects && cut.test(self, server));
            }
        };
    }
}
