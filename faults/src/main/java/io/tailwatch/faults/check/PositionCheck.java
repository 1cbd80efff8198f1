package io.tailwatch.faults.check;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.log.ShardHash;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Promise 1: all the replies about a position tell one story. That story gives the positions that were saved. */
final class PositionCheck {
    /**
     * What one tick came to.
     *
     * @param doubtful vehicles with a position whose outcome was never learned
     * @param retried ordinary positions that were not accepted at the first attempt
     * @param refused ordinary positions that were never saved, although no rival was
     */
    record Tick(PositionBatch saved, Set<Long> doubtful, int retried, int refused) {}

    private record Position(long vehicle, int edge, int offsetDm) {}

    /** The first reply of each kind about one position. */
    private static final class Story {
        @Nullable
        Exchange accepted;

        @Nullable
        Exchange late;

        @Nullable
        Exchange conflict;

        @Nullable
        Exchange unknown;

        @Nullable
        Exchange expired;

        long firstChanceMs = Long.MAX_VALUE;

        @Nullable
        Outcome asTraffic;

        boolean isDoubtful() {
            return unknown != null && accepted == null && late == null && conflict == null;
        }
    }

    /** What the API promises. The servers' own constant would agree with any mistake in it. */
    private static final int MAX_TICKS_AHEAD = 2;

    private final HistoryEvidence evidence;
    private final RoadGraph graph;
    private final CheckFindings findings;
    private final Schedule schedule;
    private final List<Event.TookOver> takeovers;
    private final Map<Long, Long> publishedMs = new HashMap<>();

    PositionCheck(HistoryEvidence evidence, RoadGraph graph, CheckFindings findings) {
        this.evidence = evidence;
        this.graph = graph;
        this.findings = findings;
        schedule = evidence.schedule();
        takeovers = evidence.all(Event.TookOver.class);
        for (HistoryEvidence.Connection connection : evidence.connections.values()) {
            for (HistoryEvidence.Delivery delivery : connection.deliveries) {
                if (delivery.event().results().stream().anyMatch(result -> result.status() != Status.INCOMPLETE)) {
                    publishedMs.merge(delivery.id(), delivery.atMs(), Math::min);
                }
            }
        }
    }

    NavigableMap<Long, Tick> run() {
        NavigableMap<Long, Tick> ticks = new ConcurrentSkipListMap<>();
        evidence.sentByTick.entrySet().parallelStream()
                .forEach(entry -> ticks.put(entry.getKey(), judge(entry.getKey(), stories(entry.getValue()))));
        return ticks;
    }

    private Map<Position, Story> stories(List<Event.Sent> attempts) {
        Map<Position, Story> stories = new HashMap<>();
        for (Event.Sent sent : attempts) {
            PositionBatch batch = PositionBatchCodec.decode(sent.batch());
            Exchange exchange = sent.exchange();
            Outcome[] outcomes = RecordedReplies.outcomes(exchange, batch.size());
            checkReply(exchange, outcomes);
            for (int i = 0; i < batch.size(); i++) {
                Position position = new Position(batch.vehicles()[i], batch.edgeIds()[i], batch.offsetsDm()[i]);
                boolean valid = graph.point(position.edge(), position.offsetDm()) != Point.NONE;
                if (exchange.isOk() && !isPossible(outcomes[i], valid, batch.tick(), exchange)) {
                    findings.breach(
                            Rule.WRONG_REASON, "tick %d %s was %s: %s", batch.tick(), position, outcomes[i], exchange);
                }
                if (valid) {
                    Story story = stories.computeIfAbsent(position, _ -> new Story());
                    add(story, outcomes[i], exchange);
                    if (sent.purpose() == Event.Purpose.TRAFFIC) {
                        story.asTraffic = outcomes[i];
                    }
                }
            }
        }
        return stories;
    }

    private void checkReply(Exchange exchange, Outcome[] outcomes) {
        if (exchange.isOk()) {
            long accepted =
                    Arrays.stream(outcomes).filter(Outcome.ACCEPTED::equals).count();
            if (RecordedReplies.json(exchange).path("accepted").asLong(-1) != accepted) {
                findings.breach(Rule.WRONG_REASON, "%d positions are not listed as rejected: %s", accepted, exchange);
            }
        } else if (exchange.status() > 0 && exchange.status() != 429 && exchange.status() != 503) {
            findings.breach(Rule.UNEXPECTED, "positions: %s", exchange);
        }
    }

    /** Whether the outcome fits the position and the time, whatever else was sent. */
    private boolean isPossible(Outcome outcome, boolean valid, long tick, Exchange exchange) {
        long earliest = schedule.tickAt(exchange.sentMs() - CheckFindings.SLACK_MS);
        long latest = schedule.tickAt(exchange.repliedMs() + CheckFindings.SLACK_MS);
        return switch (outcome) {
            case INVALID -> !valid;
            case EARLY -> valid && tick > earliest + MAX_TICKS_AHEAD;
            case EXPIRED ->
                (valid && latest - tick > 2L * evidence.setup().window()) || cannotTell(tick, valid, exchange);
            case LATE -> valid && exchange.repliedMs() + CheckFindings.SLACK_MS >= schedule.closeMillis(tick);
            case ACCEPTED, CONFLICT, UNKNOWN, UNAVAILABLE -> valid && tick <= latest + MAX_TICKS_AHEAD;
        };
    }

    /** A successor leaves open what became of a position in a tick that it lacks, and an unlike one of any that it refuses. */
    private boolean cannotTell(long tick, boolean valid, Exchange exchange) {
        return takeovers.stream()
                .anyMatch(takeover -> takeover.servers().contains(exchange.server())
                        && exchange.repliedMs() + CheckFindings.SLACK_MS >= takeover.atMs()
                        && tick < takeover.firstTick()
                        && (!takeover.alike() || (valid && tick < takeover.knownFrom())));
    }

    private static void add(Story story, Outcome outcome, Exchange exchange) {
        switch (outcome) {
            case ACCEPTED -> story.accepted = Objects.requireNonNullElse(story.accepted, exchange);
            case LATE -> story.late = Objects.requireNonNullElse(story.late, exchange);
            case CONFLICT -> story.conflict = Objects.requireNonNullElse(story.conflict, exchange);
            case UNKNOWN -> story.unknown = Objects.requireNonNullElse(story.unknown, exchange);
            case EXPIRED -> story.expired = Objects.requireNonNullElse(story.expired, exchange);
            case INVALID, EARLY, UNAVAILABLE -> {}
        }
        if (outcome == Outcome.ACCEPTED || outcome == Outcome.UNKNOWN) {
            story.firstChanceMs = Math.min(story.firstChanceMs, exchange.sentMs());
        }
    }

    private Tick judge(long tick, Map<Position, Story> stories) {
        Map<Long, Position> winners = new HashMap<>();
        PositionBatch.Builder saved = new PositionBatch.Builder(tick);
        stories.forEach((position, story) -> {
            if (story.accepted != null) {
                checkAccepted(tick, position, story);
                saved.add(position.vehicle(), position.edge(), position.offsetDm());
                Position other = winners.put(position.vehicle(), position);
                if (other != null) {
                    findings.breach(Rule.TWO_POSITIONS, "tick %d: %s and %s", tick, position, other);
                }
            }
        });
        Set<Long> doubtful = new HashSet<>();
        stories.forEach((position, story) -> {
            if (story.isDoubtful() && !winners.containsKey(position.vehicle())) {
                doubtful.add(position.vehicle());
                if (wasWaitedOut(tick, position.vehicle(), story)) {
                    findings.count("positions in doubt that expired with their lost generation", 1);
                } else if (story.expired != null && cannotTell(tick, true, story.expired)) {
                    findings.count("positions in doubt of which a successor could not tell", 1);
                } else {
                    findings.breach(Rule.NO_OUTCOME, "tick %d %s: %s", tick, position, String.valueOf(story.unknown));
                }
            }
        });
        int retried = 0;
        int refused = 0;
        for (Map.Entry<Position, Story> entry : stories.entrySet()) {
            Story story = entry.getValue();
            long vehicle = entry.getKey().vehicle();
            boolean taken = winners.containsKey(vehicle);
            Exchange untrue = taken ? story.late : story.conflict;
            if (untrue != null && story.accepted == null && !doubtful.contains(vehicle)) {
                findings.breach(
                        Rule.WRONG_REASON,
                        "tick %d %s, with %s saved: %s",
                        tick,
                        entry.getKey(),
                        taken ? "a rival" : "no rival",
                        untrue);
            }
            if (story.asTraffic != null) {
                retried += story.asTraffic == Outcome.ACCEPTED || story.asTraffic == Outcome.CONFLICT ? 0 : 1;
                refused += taken ? 0 : 1;
            }
        }
        findings.count("positions saved", saved.size());
        findings.count("positions not saved, most of them on purpose", stories.size() - saved.size());
        return new Tick(saved.build(), doubtful, retried, refused);
    }

    /** Only a doubt that the loss itself raised is excused, and only in a shard that was lost. */
    private boolean wasWaitedOut(long tick, long vehicle, Story story) {
        Exchange unknown = story.unknown;
        Exchange expired = story.expired;
        return unknown != null
                && expired != null
                && evidence.all(Event.WaitedOut.class).stream()
                        .anyMatch(wait -> wait.shards().contains(ShardHash.shardOf(vehicle, wait.ofShards()))
                                && unknown.repliedMs() + CheckFindings.SLACK_MS >= wait.fromMs()
                                && expired.repliedMs() > wait.fromMs()
                                && tick <= schedule.tickAt(wait.toMs()) + MAX_TICKS_AHEAD);
    }

    private void checkAccepted(long tick, Position position, Story story) {
        String accepted = String.valueOf(story.accepted);
        Exchange denied = story.late != null ? story.late : story.conflict;
        if (denied != null) {
            findings.breach(
                    Rule.LOST_POSITION, "tick %d %s: accepted (%s), refused (%s)", tick, position, accepted, denied);
        }
        if (story.firstChanceMs > publishedMs.getOrDefault(tick, Long.MAX_VALUE)) {
            findings.breach(Rule.SAVED_AFTER_RESULT, "tick %d %s: %s", tick, position, accepted);
        } else if (story.firstChanceMs > schedule.closeMillis(tick) + CheckFindings.SLACK_MS) {
            findings.count("positions saved after the scheduled close, before any result of their tick", 1);
        }
    }
}
