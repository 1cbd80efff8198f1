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
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Gathers results from every server that is up. In a healthy tick that takes one request and one reply for each. */
public final class ResultCollector implements ResultSource {
    private static final long REVIEW_MILLIS = 30;

    /** The last request leaves in time for its reply to be back by the cutoff. */
    private static final long LAST_CALL_MILLIS = REVIEW_MILLIS * 3 / 2;

    /** For the last server to answer. All that it has is on another too, unless a repair is under way. */
    private static final long GRACE_MILLIS = 250;

    /** For several servers that answer heartbeats and no requests. The failure detector finds any others sooner. */
    private static final long PATIENCE_MILLIS = 2000;

    /** Manual clock: how long a request waits for a search, and the pause between two calls for a lost tick. */
    private static final long MANUAL_WAIT_MILLIS = 1000;

    private static final long REWIND_PAUSE_MILLIS = 250;

    /** The exchange with one server. */
    private static final class Poll {
        boolean asked;
        boolean replied;
        int seenParts;

        /** It has said all that it has, at a time when nothing more was to come. */
        boolean exhausted;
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
        private final Loop.Timer reviews = loop.every(Duration.ofMillis(REVIEW_MILLIS), this::review);
        private long restsUntilMillis = Long.MIN_VALUE;
        private boolean heardSinceReview = true;

        ResultFetch(List<TickResults> ticks, Runnable onNews) {
            this.ticks = ticks;
            this.onNews = onNews;
            first = ticks.getFirst();
            // To the nearest review.
            cutoffMillis = schedule.cutoffMillis(first.tick()) - REVIEW_MILLIS / 2;
            live = !schedule.manual() && startMillis <= schedule.deadlineMillis(first.tick());
        }

        void review() {
            long now = liveness.nowMillis();
            long waitMillis = schedule.manual()
                    ? (published.getAsLong() < first.tick() ? MANUAL_WAIT_MILLIS : 0)
                    : Math.max(0, schedule.cutoffMillis(first.tick()) - LAST_CALL_MILLIS - now);
            // Only a recovery adds to a tick that a region has finished.
            boolean asksAgain = waitMillis == 0 || !liveness.members().stream().allMatch(this::isUp);
            byte[] queries = null;
            for (Member member : liveness.members()) {
                Poll poll = polls.computeIfAbsent(member.id(), _ -> new Poll());
                boolean due = !poll.asked && !poll.exhausted && (poll.seenParts == 0 || asksAgain || schedule.manual());
                if (due && isUp(member) && now >= restsUntilMillis) {
                    queries = queries != null
                            ? queries
                            : ResultRequest.encodeQueries(ticks.size() == 1 ? first.openQueries() : first.queries());
                    ask(
                            member.id(),
                            poll,
                            new ResultRequest(first.tick(), ticks.size(), poll.seenParts, waitMillis, queries));
                }
            }
            if (!heardSinceReview) {
                suspectLast();
            }
            heardSinceReview = false;
            endIfDone();
        }

        private boolean isUp(Member member) {
            return liveness.isUp(member.id());
        }

        /** All regions finish at about the same time, so the last few are overdue. */
        private void suspectLast() {
            List<Integer> silent = polls.entrySet().stream()
                    .filter(poll -> poll.getValue().asked && !poll.getValue().replied)
                    .map(Map.Entry::getKey)
                    .toList();
            if (silent.size() <= Math.ceilDiv(polls.size(), 4)) {
                silent.forEach(peers::suspect);
            }
        }

        private void ask(int server, Poll poll, ResultRequest request) {
            poll.asked = true;
            Duration timeout = Duration.ofMillis(request.waitMillis() + PATIENCE_MILLIS / 2);
            loop.when(
                    peers.callRepeatable(server, Topic.RESULTS, request.encode(), timeout),
                    (reply, _) -> accept(poll, request, reply));
        }

        private void accept(Poll poll, ResultRequest request, byte @Nullable [] reply) {
            poll.asked = false;
            // A server that broke off may come back with an empty store.
            poll.seenParts = 0;
            if (reply == null || first.hasEnded()) {
                return;
            }
            for (ByteReader in = new ByteReader(reply); in.hasMore(); poll.seenParts++) {
                ticks.get((int) (in.signed() - first.tick())).acceptPart(in);
            }
            poll.replied = true;
            poll.exhausted = request.waitMillis() == 0;
            heardSinceReview = true;
            endIfDone();
            onNews.run();
        }

        /** A result that one search gave up may be in another, but a live event has no time to look for it. */
        private void endIfDone() {
            long now = liveness.nowMillis();
            List<Member> unheard = liveness.members().stream()
                    .filter(member -> !polls.getOrDefault(member.id(), new Poll()).exhausted)
                    .toList();
            // A server that has just been cut off finds the others down before its lease on the majority ends.
            boolean mostAnswered = 2 * unheard.size() < liveness.members().size();
            boolean nobodyHasMore =
                    mostAnswered && liveness.hasMajority() && unheard.stream().noneMatch(this::isUp);
            long patience = live ? schedule.tickMillis() / 4 : unheard.size() == 1 ? GRACE_MILLIS : PATIENCE_MILLIS;
            if (ticks.stream().allMatch(tick -> tick.isFull() && (live || !tick.hasGivenUp()))) {
                end();
            } else if (!schedule.manual()) {
                if (now >= cutoffMillis && (nobodyHasMore || now - startMillis >= patience)) {
                    end();
                }
            } else if (nobodyHasMore && first.tick() < published.getAsLong() - Schedule.RECOMPUTABLE_TICKS) {
                end();
            } else if (nobodyHasMore) {
                rewind.accept(first.tick());
                polls.values().forEach(poll -> poll.exhausted = false);
                restsUntilMillis = now + REWIND_PAUSE_MILLIS;
            }
        }

        private void end() {
            reviews.cancel();
            ticks.forEach(TickResults::end);
            onNews.run();
        }
    }
}
