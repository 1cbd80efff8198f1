package io.tailwatch.region.results;

import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.region.results.TickResults.Prospect;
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

/** Gathers results from every region. In a healthy tick that takes one request and one reply for each. */
public final class ResultCollector implements ResultSource {
    /** Bounds what a request holds at its region after its asker has gone. */
    private static final long LONGEST_WAIT_MILLIS = 10_000;

    /** How often silent regions are looked at, and how long before the cutoff they are told to send what they have. */
    private static final Duration REVIEW = Duration.ofMillis(30);

    /** The exchange with one region. Only a recovery adds to a tick that a region has finished. */
    private enum Stage {
        UNASKED,
        ASKED,
        UNFINISHED,
        FINISHED
    }

    private static final class Poll {
        Stage stage = Stage.UNASKED;
        long seen;
        long repliedMillis;
        boolean complete;
    }

    private final Loop loop;
    private final Peers peers;
    private final Liveness liveness;
    private final LongSupplier newestTick;
    private final LongConsumer requestBackfill;

    /** How long a region that is a little behind the others is given, before anything more is asked or done. */
    private final long graceMillis;

    /** The newest tick is the last whose results could have been published. */
    public ResultCollector(
            Loop loop,
            Schedule schedule,
            Peers peers,
            Liveness liveness,
            LongSupplier newestTick,
            LongConsumer requestBackfill) {
        this.loop = loop;
        this.peers = peers;
        this.liveness = liveness;
        this.newestTick = newestTick;
        this.requestBackfill = requestBackfill;
        graceMillis = schedule.tickMillis() / 4;
    }

    @Override
    public void follow(TickResults gathering, long cutoffMillis, Runnable onNews) {
        // A stream that comes just before the cutoff still needs time for a round trip.
        long giveUp = Math.max(cutoffMillis, liveness.nowMillis() + graceMillis);
        new ResultFetch(List.of(gathering), giveUp, LONGEST_WAIT_MILLIS, onNews).review();
    }

    @Override
    public void fetch(List<TickResults> gatherings, Runnable onEnd) {
        new ResultFetch(gatherings, NEVER, graceMillis, onEnd).review();
    }

    @Override
    public void recompute(long tick) {
        requestBackfill.accept(tick);
    }

    /** With a cutoff it goes on asking until then, and reports all news. Without, it asks each region once. */
    private final class ResultFetch {
        private final List<TickResults> gatherings;
        private final TickResults first;
        private final long cutoffMillis;
        private final boolean asksOnce;
        private final long longestWaitMillis;
        private final Runnable listener;
        private final Map<Integer, Poll> polls = new TreeMap<>();
        private final Loop.Timer reviews = loop.every(REVIEW, this::review);
        private final boolean[] unfinishedSomewhere;
        private int unanswered;
        private boolean heardSinceReview = true;

        ResultFetch(List<TickResults> gatherings, long cutoffMillis, long longestWaitMillis, Runnable listener) {
            this.gatherings = gatherings;
            this.cutoffMillis = cutoffMillis;
            this.longestWaitMillis = longestWaitMillis;
            this.listener = listener;
            first = gatherings.getFirst();
            asksOnce = cutoffMillis == NEVER;
            unfinishedSomewhere = new boolean[gatherings.size()];
        }

        void review() {
            long now = liveness.nowMillis();
            long waitMillis = Math.min(longestWaitMillis, cutoffMillis - now - REVIEW.toMillis() * 3 / 2);
            boolean anyDown = liveness.members().stream().anyMatch(member -> !liveness.isUp(member.id()));
            boolean awaitsAny = false;
            byte[] queries = null;
            for (Member member : liveness.members()) {
                Poll poll = polls.computeIfAbsent(member.id(), _ -> new Poll());
                if (liveness.isUp(member.id())) {
                    if (waitMillis >= 0 && isDue(poll, anyDown, now)) {
                        queries = queries == null
                                ? ResultRequest.encodeQueries(asksOnce ? first.queries() : first.missingQueries())
                                : queries;
                        ask(
                                member.id(),
                                poll,
                                new ResultRequest(first.tick(), gatherings.size(), poll.seen, waitMillis, queries));
                    }
                    awaitsAny |= poll.stage == Stage.ASKED;
                }
            }
            if (asksOnce ? !awaitsAny : now + REVIEW.toMillis() / 2 >= cutoffMillis) {
                end();
            } else if (!heardSinceReview) {
                suspectLast();
            }
            heardSinceReview = false;
        }

        private boolean isDue(Poll poll, boolean anyDown, long now) {
            return switch (poll.stage) {
                case UNASKED -> true;
                case ASKED -> false;
                case UNFINISHED -> !asksOnce;
                case FINISHED -> !asksOnce && now - poll.repliedMillis >= (anyDown || !poll.complete ? 0 : graceMillis);
            };
        }

        /** All regions finish at about the same time, so the last few are overdue. */
        private void suspectLast() {
            List<Integer> silent = polls.entrySet().stream()
                    .filter(poll -> poll.getValue().stage == Stage.ASKED && poll.getValue().seen == 0)
                    .map(Map.Entry::getKey)
                    .toList();
            if (silent.size() <= Math.ceilDiv(polls.size(), 4)) {
                silent.forEach(peers::suspect);
            }
        }

        private void ask(int server, Poll poll, ResultRequest request) {
            poll.stage = Stage.ASKED;
            unanswered++;
            Duration timeout = Duration.ofMillis(request.waitMillis() + LONGEST_WAIT_MILLIS);
            var _ = peers.callRepeatable(server, Topic.RESULTS, request.encode(), timeout)
                    .whenComplete((reply, _) -> loop.execute(() -> accept(server, poll, reply)));
        }

        private void accept(int server, Poll poll, byte @Nullable [] reply) {
            if (first.hasEnded()) {
                return;
            }
            // A server that broke off may come back with an empty store, so what was seen is forgotten.
            ByteReader in = reply == null ? null : new ByteReader(reply);
            for (int i = 0; i < gatherings.size(); i++) {
                ResultReply head =
                        in == null ? ResultReply.NOTHING : gatherings.get(i).accept(server, in);
                unfinishedSomewhere[i] |= head.revision() == 0;
                poll.seen = head.revision();
                poll.complete = !head.completeUnder().isEmpty();
            }
            poll.stage = poll.seen == 0 ? Stage.UNFINISHED : Stage.FINISHED;
            poll.repliedMillis = liveness.nowMillis();
            heardSinceReview = true;
            unanswered--;
            if (asksOnce ? unanswered == 0 : first.isSettled()) {
                end();
            } else if (!asksOnce) {
                listener.run();
            }
        }

        private void end() {
            reviews.cancel();
            for (int i = 0; i < gatherings.size(); i++) {
                TickResults gathering = gatherings.get(i);
                boolean tooOld = gathering.tick() < newestTick.getAsLong() - Schedule.RECOMPUTABLE_TICKS;
                gathering.end(
                        !asksOnce
                                ? Prospect.NONE
                                : unfinishedSomewhere[i]
                                        ? Prospect.ASK_AGAIN
                                        : tooOld ? Prospect.NONE : Prospect.RECOMPUTE);
            }
            listener.run();
        }
    }
}
