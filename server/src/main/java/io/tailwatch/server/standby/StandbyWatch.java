package io.tailwatch.server.standby;

import io.tailwatch.control.Command;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Asks this cluster's standbys whether one has taken over by force, so that a site which returns serves nobody as a second owner.
 * One that does not answer is taken to be dead, since its death must not stop its cluster. On its loop. See
 * journal/bug-two-owners-after-force.md.
 */
public final class StandbyWatch {
    /** A cluster that has said that it follows this one. */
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
            public void save(List<Standby> newest) {
                standbys = newest;
            }
        }

        List<Standby> load();

        /** It does not wait for the disk. */
        void save(List<Standby> standbys);
    }

    private record Known(Standby standby, OtherCluster calls, long heardNanos) {}

    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** Twice a round with a dead standby, so only a server that was paused or had no majority is overdue. */
    private static final Duration OVERDUE_AFTER =
            PAUSE.plus(Switchover.PATIENCE).multipliedBy(2);

    private static final Duration FORGET_AFTER = Duration.ofHours(1);
    private static final int MOST_STANDBYS = 8;

    private final Follower.Parts parts;
    private final Loop loop;

    /** By id, the longest unheard first. */
    private final SequencedMap<String, Known> known = new LinkedHashMap<>();

    private volatile boolean watching;
    private volatile long askedNanos;
    private volatile long forcedAt = -1;

    StandbyWatch(Follower.Parts parts, Loop loop) {
        this.parts = parts;
        this.loop = loop;
    }

    /** Before the server takes any request, on any thread. */
    void start() {
        parts.peers().serve(Topic.STANDBY, (_, message) -> {
            Standby standby = Json.read(message, Standby.class);
            loop.execute(() -> note(standby));
            return CompletableFuture.completedFuture(new byte[0]);
        });
        List<Standby> remembered = parts.abroad().standbys().load();
        if (!remembered.isEmpty()) {
            askedNanos = parts.platform().nanos() - OVERDUE_AFTER.toNanos();
            watching = true;
            loop.execute(() -> {
                remembered.forEach(this::put);
                askAll();
            });
        }
    }

    /** For any thread. */
    boolean mayBeReplaced() {
        return watching && (parts.platform().nanos() - askedNanos >= OVERDUE_AFTER.toNanos() || ownsBefore(forcedAt));
    }

    /** Tells every server, since each asks for itself. The standby repeats its word for those that miss it. For any thread. */
    void announce(Standby standby) {
        for (Member member : parts.liveness().members()) {
            var _ = parts.peers().call(member.id(), Topic.STANDBY, Json.write(standby), Switchover.PATIENCE);
        }
    }

    private void note(Standby standby) {
        if (put(standby)) {
            save();
        }
        if (known.size() > MOST_STANDBYS) {
            forget(known.firstEntry().getValue());
        }
        if (!watching) {
            askedNanos = parts.platform().nanos();
            watching = true;
            askAll();
        }
    }

    /** Returns whether that is news. */
    private boolean put(Standby standby) {
        Known before = known.get(standby.id);
        long now = parts.platform().nanos();
        if (before != null && before.standby.equals(standby)) {
            known.putLast(standby.id, new Known(standby, before.calls, now));
            return false;
        }
        if (before != null) {
            before.calls.close();
        }
        known.putLast(standby.id, new Known(standby, parts.abroad().others().at(standby.id, standby.urls), now));
        return true;
    }

    private void forget(Known one) {
        known.remove(one.standby.id);
        one.calls.close();
        save();
    }

    private void save() {
        parts.abroad()
                .standbys()
                .save(known.values().stream().map(Known::standby).toList());
    }

    private void askAll() {
        long now = parts.platform().nanos();
        known.values().stream()
                .filter(one -> now - one.heardNanos > FORGET_AFTER.toNanos())
                .toList()
                .forEach(this::forget);
        if (known.isEmpty()) {
            watching = false;
        } else if (!parts.liveness().hasMajority()) {
            // The site's network may not be up yet, so silence would mean nothing.
            loop.after(Follower.PERIOD, this::askAll);
        } else {
            loop.when(Futures.all(known.values().stream().map(this::ask).toList()), (_, _) -> {
                askedNanos = parts.platform().nanos();
                loop.after(PAUSE, this::askAll);
            });
        }
    }

    private CompletableFuture<Boolean> ask(Known one) {
        return Switchover.inTime(one.calls.describe(), loop)
                .thenAcceptAsync(other -> yieldIfForced(one.standby, other.tenure()), loop)
                .handle((_, failure) -> failure == null);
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
}
