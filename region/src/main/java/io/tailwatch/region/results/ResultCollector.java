package io.tailwatch.region.results;

import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Gathers results from every server that is up. In a healthy tick that takes one request and one reply for each. */
public final class ResultCollector implements ResultSource {
    private static final long REVIEW_MILLIS = 30;

    /** So long before the cutoff every server is asked for all that it has, copies included. */
    private static final long LAST_CALL_MILLIS = 75;

    /** For the last server to answer. All that it has is on another too, unless a repair is under way. */
    private static final long GRACE_MILLIS = 250;

    /** For several servers that answer heartbeats and no requests. The failure detector finds any others sooner. */
    private static final long PATIENCE_MILLIS = 2000;

    /** Manual clock: how long a request waits for a search, and the pause between two calls for a lost tick. */
    private static final long MANUAL_WAIT_MILLIS = 1000;

    private static final long REWIND_PAUSE_MILLIS = 250;

    private static final int FAILED = -1;

    /** The exchange with one server. */
    private static final class Poll {
        /** A request for news is open. */
        boolean waiting;

        int seenParts;

        /** A request for all that it has is open, or has been answered. */
        boolean called;

        boolean exhausted;

        boolean isAwaited() {
            return (waiting && seenParts == 0) || (called && !exhausted);
        }
    }

    private final Loop loop;
    private final Schedule schedule;
    private final Peers peers;
    private final Liveness liveness;
    private final LongSupplier published;
    private final LongConsumer rewind;

    /**
     * @param published manual clock: the newest tick that every region has finished
     * @param rewind manual clock: is told, again and again, of a published tick that is wanted and that no store has
     */
    public ResultCollector(
            Loop loop, Schedule schedule, Peers peers, Liveness liveness, LongSupplier published, LongConsumer rewind) {
        this.loop = loop;
        this.schedule = schedule;
        this.peers = peers;
        this.liveness = liveness;
        this.published = published;
        this.rewind = rewind;
    }

    @Override
    public void collect(List<TickResults> ticks, Runnable onNews) {
        new ResultFetch(ticks, onNews).review();
    }

    private final class ResultFetch {
        private final List<TickResults> ticks;
        private final TickResults first;
        private final Runnable onNews;
        private final long cutoffMillis;
        private final boolean live;
        private final long startMillis = liveness.nowMillis();
        private final Map<Integer, Poll> polls = new TreeMap<>();
        private Loop.Timer nextReview = () -> {};
        private long restsUntilMillis = Long.MIN_VALUE;
        private boolean heardSinceReview = true;
        private byte @Nullable [] wanted;

        ResultFetch(List<TickResults> ticks, Runnable onNews) {
            this.ticks = ticks;
            this.onNews = onNews;
            first = ticks.getFirst();
            cutoffMillis = schedule.cutoffMillis(first.tick());
            live = !schedule.manual() && startMillis <= schedule.deadlineMillis(first.tick());
        }

        void review() {
            long left = schedule.manual() ? MANUAL_WAIT_MILLIS : cutoffMillis - liveness.nowMillis();
            long untilTurn = left > LAST_CALL_MILLIS ? left - LAST_CALL_MILLIS : left;
            long pause = untilTurn > 0 ? Math.min(untilTurn, REVIEW_MILLIS) : REVIEW_MILLIS;
            nextReview = loop.after(Duration.ofMillis(pause), this::review);
            if (!heardSinceReview) {
                suspectLast();
            }
            heardSinceReview = false;
            askThoseDue(left);
            endIfDone();
        }

        private void askThoseDue(long leftMillis) {
            boolean published = schedule.manual() && ResultCollector.this.published.getAsLong() >= first.tick();
            boolean lastCall = published || leftMillis <= LAST_CALL_MILLIS || first.isFull();
            // Only a recovery adds to a tick that a region has finished.
            boolean asksAgain =
                    schedule.manual() || !liveness.members().stream().allMatch(this::isUp);
            for (Member member : liveness.members()) {
                Poll poll = polls.computeIfAbsent(member.id(), _ -> new Poll());
                if (!isUp(member) || liveness.nowMillis() < restsUntilMillis) {
                    continue;
                }
                if (lastCall && !poll.called) {
                    poll.called = true;
                    ask(member.id(), 0, 0, parts -> poll.called = poll.exhausted = parts != FAILED);
                }
                if (leftMillis > 0 && !published && !poll.waiting && (poll.seenParts == 0 || asksAgain)) {
                    poll.waiting = true;
                    ask(member.id(), poll.seenParts, leftMillis, parts -> {
                        poll.waiting = false;
                        // A server that broke off may come back with an empty store.
                        poll.seenParts = parts == FAILED ? 0 : parts;
                    });
                }
            }
        }

        private boolean isUp(Member member) {
            return liveness.isUp(member.id());
        }

        /** All regions finish at about the same time, so the last few are overdue. */
        private void suspectLast() {
            List<Integer> silent = polls.entrySet().stream()
                    .filter(poll -> poll.getValue().isAwaited())
                    .map(Map.Entry::getKey)
                    .toList();
            if (silent.size() <= Math.ceilDiv(polls.size(), 4)) {
                silent.forEach(peers::suspect);
            }
        }

        /** @param onReply is given the number of parts in the reply */
        private void ask(int server, int seenParts, long waitMillis, IntConsumer onReply) {
            if (wanted == null) {
                wanted = ResultRequest.encodeQueries(ticks.size() == 1 ? first.openQueries() : first.queries());
            }
            byte[] request = new ResultRequest(first.tick(), ticks.size(), seenParts, waitMillis, wanted).encode();
            Duration timeout = Duration.ofMillis(waitMillis + PATIENCE_MILLIS / 2);
            loop.when(peers.callRepeatable(server, Topic.RESULTS, request, timeout), (reply, failure) -> {
                if (failure != null || first.hasEnded()) {
                    onReply.accept(FAILED);
                    return;
                }
                int parts = 0;
                for (ByteReader in = new ByteReader(reply); in.hasMore(); parts++) {
                    ticks.get((int) (in.signed() - first.tick())).acceptPart(in);
                }
                onReply.accept(parts);
                heard();
            });
        }

        private void heard() {
            wanted = null;
            heardSinceReview = true;
            endIfDone();
            if (live && first.isFull() && !first.hasEnded()) {
                askThoseDue(0);
            }
            onNews.run();
        }

        /**
         * Nothing is called incomplete until most servers have answered the last call. A server that has just been cut
         * off still holds its lease, and must not say that of a result which the others have delivered.
         */
        private void endIfDone() {
            if (ticks.stream().allMatch(tick -> tick.isFull() && !tick.hasGivenUp())) {
                end();
                return;
            }
            List<Member> unheard = liveness.members().stream()
                    .filter(member -> !polls.getOrDefault(member.id(), new Poll()).exhausted)
                    .toList();
            if (2 * unheard.size() >= liveness.members().size()) {
                return;
            }
            long now = liveness.nowMillis();
            boolean nobodyHasMore = liveness.hasMajority() && unheard.stream().noneMatch(this::isUp);
            long patience = live ? schedule.tickMillis() / 4 : unheard.size() == 1 ? GRACE_MILLIS : PATIENCE_MILLIS;
            if (!schedule.manual()) {
                // A result that one search gave up may be in another, but a live event has no time to look further.
                if ((live && first.isFull())
                        || (now >= cutoffMillis && (nobodyHasMore || now - startMillis >= patience))) {
                    end();
                }
            } else if (nobodyHasMore && first.tick() < published.getAsLong() - Schedule.RECOMPUTABLE_TICKS) {
                end();
            } else if (nobodyHasMore) {
                rewind.accept(first.tick());
                polls.values().forEach(poll -> poll.called = poll.exhausted = false);
                restsUntilMillis = now + REWIND_PAUSE_MILLIS;
            }
        }

        private void end() {
            nextReview.cancel();
            ticks.forEach(TickResults::end);
            onNews.run();
        }
    }
}
