package io.tailwatch.server.drain;

import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Whether this server is far slower than the others. Every server measures its own waits, and tells the rest the worst of
 * the last few seconds. One is slow when its waits are long and also several times those that the others tell of. So when
 * all are slow, none is. On one loop.
 */
final class Slowness {
    private static final String SUBJECT = "waits";
    private static final List<Symptom> SYMPTOMS = List.of(Symptom.values());
    private static final int SLOWER_BY = 4;

    /** A process that stands still for longer is a matter for the failure detector. */
    private static final double PAUSE_MILLIS = 350;

    /** The others need this long to measure a slow link and to announce it, besides the time on the way. */
    private static final double NEWS_MILLIS = 150;

    private static final double LONGEST_WAY_MILLIS = 300;

    /** So a third break within ten seconds makes a server slow, and two never do. */
    private static final double MILLIS_A_BREAK = 0.45 * RecentWaits.SLOW_MILLIS;

    /** One stall makes one or two slow, since the process then has all its cores again. */
    private static final int SLOW_CORE_SAMPLES = 4;

    /** Healthy disks stall now and then, and nobody waits for a follower's. */
    private static final double FOLLOWER_DISK_MILLIS = 1_500;

    /** A server that starts loads classes, replays logs and syncs whole folders, each at a moment of its own. */
    private static final Duration STARTING = Duration.ofSeconds(10);

    private static final int STARTING_FACTOR = 8;

    /** The syncs of a start say nothing of a disk once they are over, and must not excuse a leader's slow one. */
    private static final double STARTING_DISK_PERIOD_MILLIS = 1_000;

    private final int self;
    private final long startNanos;
    private final Platform platform;
    private final Liveness liveness;
    private final LongSupplier diskWaitMillis;
    private final CoreWait coreWait;
    private final List<RecentWaits> waits =
            SYMPTOMS.stream().map(_ -> new RecentWaits()).toList();
    private byte[] told = new byte[SYMPTOMS.size()];
    private long sampledNanos;
    private double diskWait;

    Slowness(int self, Platform platform, Liveness liveness, LongSupplier diskWaitMillis) {
        this.self = self;
        this.platform = platform;
        this.liveness = liveness;
        this.diskWaitMillis = diskWaitMillis;
        coreWait = new CoreWait(platform);
        startNanos = platform.nanos();
        sampledNanos = startNanos;
    }

    /** How many servers can count as slow at once. With more, it is the cluster that is slow. */
    static int mostAtOnce(int servers) {
        return servers < 5 ? 1 : Math.max(2, servers / 8);
    }

    /** Called many times a second. */
    Finding review(BooleanSupplier leads) {
        sample();
        tell();
        return SYMPTOMS.stream()
                .filter(symptom -> liveness.hasMajority() && isSlow(symptom, leads))
                .findFirst()
                .map(this::finding)
                .orElse(Finding.NONE);
    }

    private Finding finding(Symptom symptom) {
        double wait = waitsFor(symptom).mean();
        String evidence = String.format(
                Locale.ROOT,
                "it waited %.0f ms for its %s, and the others under %.0f",
                wait,
                symptom == Symptom.LOSS ? "lost packets" : symptom.name().toLowerCase(Locale.ROOT),
                Math.max(RecentWaits.LEAST_TOLD_MILLIS, usualMillis(symptom)));
        // A region needs little of the disk.
        return new Finding(symptom.cause, symptom == Symptom.DISK ? 0 : wait, evidence);
    }

    private boolean isStarting() {
        return platform.nanos() - startNanos < STARTING.toNanos();
    }

    private RecentWaits waitsFor(Symptom symptom) {
        return waits.get(SYMPTOMS.indexOf(symptom));
    }

    private void sample() {
        long now = platform.nanos();
        double elapsed = (double) (now - sampledNanos) / 1e6;
        sampledNanos = now;
        if (elapsed > PAUSE_MILLIS) {
            coreWait.skip();
        } else if (elapsed > 0) {
            // A write that was under way when this process stood still has not waited that long for the disk.
            diskWait = Math.min(
                    (double) diskWaitMillis.getAsLong(), diskWait + Math.min(elapsed, RecentWaits.SLOW_MILLIS));
            for (int i = 0; i < SYMPTOMS.size(); i++) {
                double wait = switch (SYMPTOMS.get(i)) {
                    case LINK -> Math.min((double) liveness.linkDelayMillis(), 2 * LONGEST_WAY_MILLIS);
                    case CORES -> coreWait.sample(elapsed);
                    case DISK -> diskWait;
                    case LOSS -> MILLIS_A_BREAK * liveness.linkBreaks();
                };
                boolean brief = SYMPTOMS.get(i) == Symptom.DISK && isStarting();
                waits.get(i).add(wait, elapsed, brief ? STARTING_DISK_PERIOD_MILLIS : RecentWaits.PERIOD_MILLIS);
            }
        }
    }

    /** A rise is told at once, since it may keep another server from taking itself for the only slow one. */
    private void tell() {
        byte[] levels = new byte[SYMPTOMS.size()];
        boolean risen = false;
        for (int i = 0; i < levels.length; i++) {
            levels[i] = waits.get(i).level();
            risen |= levels[i] > told[i];
        }
        if (risen) {
            liveness.announce(SUBJECT, levels);
        } else if (!Arrays.equals(levels, told)) {
            liveness.gossip(SUBJECT, levels);
        }
        told = levels;
    }

    private boolean isSlow(Symptom symptom, BooleanSupplier leads) {
        RecentWaits own = waitsFor(symptom);
        double least = RecentWaits.SLOW_MILLIS * (isStarting() ? STARTING_FACTOR : 1);
        if (own.mean() < least) {
            return false;
        }
        boolean lasts = switch (symptom) {
            // If every link has become slow, so has the news of that. The first slow round trip may have been so only
            // one way.
            case LINK -> own.slowForMillis() >= NEWS_MILLIS + Math.min(2 * own.latest(), LONGEST_WAY_MILLIS);
            case CORES -> own.slowSamples() >= SLOW_CORE_SAMPLES;
            case LOSS -> true;
            case DISK -> leads.getAsBoolean() || own.slowLatelyMillis() >= FOLLOWER_DISK_MILLIS;
        };
        return lasts && own.mean() >= SLOWER_BY * usualMillis(symptom);
    }

    /**
     * A bound on the waits of all other servers but those that are known to be sick, and the few that may be too. One that is sick already stays
     * so beside the typical server, since it gets no better when a few others fall sick.
     */
    private double usualMillis(Symptom symptom) {
        List<Member> members = liveness.members();
        Map<Boolean, List<Integer>> bySickness = members.stream()
                .map(Member::id)
                .filter(server -> server != self && liveness.isUp(server))
                .collect(Collectors.partitioningBy(
                        server -> Drain.of(liveness, server).cause().isSickness()));
        int sick = bySickness.getOrDefault(true, List.of()).size();
        List<Integer> well = bySickness.getOrDefault(false, List.of());
        int half = Drain.of(liveness, self).cause() == symptom.cause ? Math.max(0, well.size() - 1) / 2 : 0;
        return well.stream()
                .map(server -> liveness.announced(server, SUBJECT)
                        .map(levels -> (int) levels[SYMPTOMS.indexOf(symptom)])
                        .orElse(0))
                .sorted(Comparator.reverseOrder())
                .skip(Math.max(half, mostAtOnce(members.size()) - 1 - sick))
                .findFirst()
                .map(level -> Math.scalb(1.0, level))
                .orElse(sick > 0 ? 0 : Double.POSITIVE_INFINITY);
    }
}
