package io.tailwatch.server.standby;

import io.tailwatch.control.Command;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Asks this cluster's standbys whether one has taken over by force, so that a site which returns serves nobody as a second owner.
 * One that does not answer is taken to be dead, since its death must not stop its cluster. Their list travels with the
 * heartbeats, for servers whose disks lack it. On its loop. See journal/bug-two-owners-after-force.md.
 */
public final class StandbyWatch {
    /** A cluster that follows this one, or has handed over to it. */
    public record Standby(String id, List<String> urls) {}

    /** Keeps them through a restart. */
    public interface Memory {
        /** For a server without a disk. */
        final class InHeap implements Memory {
            private volatile List<Standby> standbys = List.of();

            @Override
            public List<Standby> load() {
                return standbys;
            }

            @Override
            public CompletableFuture<Void> save(List<Standby> newest) {
                standbys = newest;
                return CompletableFuture.completedFuture(null);
            }
        }

        List<Standby> load();

        /** Completes once they are on the disk, in the order of the calls. */
        CompletableFuture<Void> save(List<Standby> standbys);
    }

    /** As heartbeats carry it. */
    private record Listed(Standby standby, long heardMillis) {}

    private static final String SUBJECT = "standbys";
    private static final String ON_DISK = "standbys-on-disk";
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** Twice a question to a dead standby, so only a server that was paused or had no majority is overdue. */
    private static final Duration OVERDUE_AFTER =
            PAUSE.plus(Switchover.PATIENCE).multipliedBy(2);

    private static final long FORGET_MILLIS = Duration.ofHours(1).toMillis();
    private static final int MOST_STANDBYS = 8;

    private final Follower.Parts parts;
    private final Liveness liveness;
    private final Loop loop;
    private final Map<Standby, Asker> askers = new ConcurrentHashMap<>();
    private List<Standby> known = List.of();
    private boolean saveFailed;

    /**
     * A server is settled once it has seen its cluster work and has asked every standby, and until it is overdue. Before that, a
     * standby that is new to it may be one that its disk has missed. After that, none is a reason to refuse anything.
     */
    private volatile long settledNanos;

    private volatile long forcedAt = -1;

    StandbyWatch(Follower.Parts parts, Loop loop) {
        this.parts = parts;
        this.loop = loop;
        liveness = parts.liveness();
        settledNanos = longAgo();
    }

    /** Before the server takes any request, on any thread. */
    void recall() {
        known = parts.abroad().standbys().load();
        if (!known.isEmpty()) {
            liveness.announce(ON_DISK, Json.write(known));
            liveness.announce(
                    SUBJECT,
                    Json.write(known.stream()
                            .map(standby -> new Listed(standby, 0))
                            .toList()));
        }
    }

    void start() {
        liveness.onAnnouncement(SUBJECT, () -> loop.execute(this::review));
        liveness.onVerdict(() -> loop.execute(this::review));
        loop.every(PAUSE, this::review);
    }

    /** For any thread. It reads the heartbeats itself, since the loop may not have seen the latest. */
    boolean mayBeReplaced() {
        return (isOverdue(settledNanos) && !hasAskedAll()) || ownsBefore(forcedAt);
    }

    /**
     * Lists a cluster that may take over by force. For any thread.
     *
     * @return within half a second, whether most servers have it on disk, so that any majority which returns will ask it
     */
    CompletableFuture<Boolean> note(Standby standby) {
        var noted = new CompletableFuture<Boolean>();
        loop.execute(() -> {
            adopt(newest(Stream.concat(announced(), Stream.of(new Listed(standby, liveness.nowMillis())))));
            loop.after(PAUSE.dividedBy(2), () -> noted.complete(false));
            awaitMost(standby, noted);
        });
        return noted;
    }

    private void awaitMost(Standby standby, CompletableFuture<Boolean> noted) {
        List<Member> counted = liveness.counted();
        long onDisk = counted.stream()
                .flatMap(member -> liveness.announced(member.id(), ON_DISK).stream())
                .filter(list -> List.of(Json.read(list, Standby[].class)).contains(standby))
                .count();
        if (2 * onDisk > counted.size()) {
            noted.complete(true);
        } else if (!noted.isDone()) {
            loop.after(Follower.PERIOD, () -> awaitMost(standby, noted));
        }
    }

    private void review() {
        if (!liveness.hasMajority()) {
            // The site's network may not be up yet, so silence would mean nothing.
            return;
        }
        long nanos = parts.platform().nanos();
        boolean settled = !isOverdue(settledNanos);
        long now = liveness.nowMillis();
        adopt(newest(announced()).stream()
                // A standby could not be heard while this site was away, and a predecessor never speaks first.
                .map(one -> now - one.heardMillis >= FORGET_MILLIS / 2 && (!settled || standsBy(one.standby))
                        ? new Listed(one.standby, now)
                        : one)
                .filter(one -> now - one.heardMillis < FORGET_MILLIS)
                .toList());
        known.forEach(standby -> askers.computeIfAbsent(standby, Asker::new).ask());
        if (settled || (clusterWorks(now) && hasAskedAll())) {
            settledNanos = nanos;
        }
    }

    /** A server can be ready for its first seconds with no control group. Only a tick that has just been fixed shows one. */
    private boolean clusterWorks(long now) {
        return parts.ready().getAsBoolean()
                && parts.queries().fixedThrough() >= parts.config().schedule().lastClosedAt(now);
    }

    private void adopt(List<Listed> list) {
        if (list.isEmpty() && known.isEmpty()) {
            return;
        }
        liveness.mention(SUBJECT, Json.write(list));
        List<Standby> standbys = list.stream().map(Listed::standby).toList();
        if (saveFailed || !Set.copyOf(standbys).equals(Set.copyOf(known))) {
            known.stream()
                    .filter(standby -> !standbys.contains(standby))
                    .flatMap(standby -> Stream.ofNullable(askers.remove(standby)))
                    .forEach(asker -> asker.calls.close());
            known = standbys;
            saveFailed = false;
            loop.when(parts.abroad().standbys().save(standbys), (_, failure) -> {
                saveFailed = failure != null;
                if (!saveFailed) {
                    liveness.announce(ON_DISK, Json.write(standbys));
                }
            });
        }
    }

    private boolean standsBy(Standby standby) {
        Asker asker = askers.get(standby);
        return asker != null && asker.standsBy;
    }

    /** By any server, this one too. */
    private Stream<Listed> announced() {
        return liveness.members().stream()
                .flatMap(member -> liveness.announced(member.id(), SUBJECT).stream())
                .flatMap(list -> Stream.of(Json.read(list, Listed[].class)));
    }

    /** A standby that has changed its addresses counts as two, since an old disk cannot tell which are the later. */
    private static List<Listed> newest(Stream<Listed> all) {
        Map<Standby, Listed> newest = new LinkedHashMap<>();
        all.sorted(Comparator.comparingLong(Listed::heardMillis).reversed())
                .forEachOrdered(one -> newest.putIfAbsent(one.standby, one));
        return newest.values().stream().limit(MOST_STANDBYS).toList();
    }

    private boolean hasAskedAll() {
        return newest(announced()).stream().allMatch(one -> {
            Asker asker = askers.get(one.standby);
            return asker != null && !isOverdue(asker.askedNanos);
        });
    }

    private boolean isOverdue(long nanos) {
        return nanos - longAgo() <= 0;
    }

    private long longAgo() {
        return parts.platform().nanos() - OVERDUE_AFTER.toNanos();
    }

    private void yieldIfForced(Standby standby, LogDescription.Tenure theirs) {
        Long first = theirs.firstTick();
        Long knownFrom = theirs.knownFrom();
        if (first == null || knownFrom == null || knownFrom <= first) {
            return;
        }
        // Whatever role this view shows, since a server that is starting shows an old one.
        forcedAt = Math.max(forcedAt, first);
        if (ownsBefore(first)) {
            var _ = parts.control().submit(new Command.Yield(first, standby.id, standby.urls));
        }
    }

    private boolean ownsBefore(long tick) {
        Tenure tenure = parts.tenure();
        return tenure.role() == Tenure.Role.OWNING && tenure.firstTick() < tick;
    }

    private final class Asker {
        private final Standby standby;
        private final OtherCluster calls;
        private boolean asking;

        /** Whether it answered the last question, and owned no ticks. */
        private boolean standsBy;

        /** When the last question that is over began, so that one which a pause cut short does not count. */
        private volatile long askedNanos = longAgo();

        Asker(Standby standby) {
            this.standby = standby;
            calls = parts.abroad().others().at(standby.id, standby.urls);
        }

        void ask() {
            if (asking) {
                return;
            }
            asking = true;
            long began = parts.platform().nanos();
            loop.when(Switchover.inTime(calls.describe(), loop), (other, failure) -> {
                if (failure == null) {
                    yieldIfForced(standby, other.tenure());
                }
                standsBy = failure == null && !other.tenure().role().equals("owning");
                askedNanos = began;
                asking = false;
            });
        }
    }
}
