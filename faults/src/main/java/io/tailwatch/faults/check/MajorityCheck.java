package io.tailwatch.faults.check;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.Event.Minority;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Promise 5: from 2 s after losing its majority, a server refuses positions and queries and has no stream open. */
final class MajorityCheck {
    private static final long GRACE_MS = 2000;

    private final HistoryEvidence evidence;
    private final CheckFindings findings;

    MajorityCheck(HistoryEvidence evidence, CheckFindings findings) {
        this.evidence = evidence;
        this.findings = findings;
    }

    void run() {
        List<Exchange> changes = Stream.of(
                        evidence.all(Event.Put.class).stream().map(Event.Put::exchange),
                        evidence.all(Event.Deleted.class).stream().map(Event.Deleted::exchange),
                        evidence.all(Event.Reused.class).stream().map(Event.Reused::exchange))
                .flatMap(exchanges -> exchanges)
                .toList();
        for (Minority minority : evidence.all(Minority.class)) {
            evidence.sentByTick.values().stream()
                    .flatMap(List::stream)
                    .filter(sent -> isInside(sent.exchange(), minority))
                    .forEach(sent -> judge(sent.exchange(), refusesAll(sent), minority));
            changes.stream()
                    .filter(exchange -> isInside(exchange, minority))
                    .forEach(exchange -> judge(exchange, exchange.isRefusal(), minority));
            evidence.connections.values().forEach(connection -> checkStream(connection, minority));
        }
    }

    private static boolean isInside(Exchange exchange, Minority minority) {
        return exchange.server() == minority.server()
                && exchange.sentMs() >= minority.fromMs() + GRACE_MS
                && exchange.repliedMs() <= minority.toMs();
    }

    private static boolean refusesAll(Event.Sent sent) {
        int size = PositionBatchCodec.decode(sent.batch()).size();
        return Arrays.stream(RecordedReplies.outcomes(sent.exchange(), size))
                .noneMatch(outcome -> outcome == Outcome.ACCEPTED || outcome == Outcome.UNKNOWN);
    }

    private void judge(Exchange exchange, boolean refused, Minority minority) {
        boolean excusablySilent = exchange.status() == Exchange.NO_REPLY
                && (!evidence.setup().faultsKnown() || exchange.repliedMs() - exchange.sentMs() < GRACE_MS);
        if (refused) {
            findings.count("requests refused by a server without a majority", 1);
        } else if (!excusablySilent) {
            findings.breach(Rule.MINORITY_ANSWERED, "cut off at %d: %s", minority.fromMs(), exchange);
        }
    }

    private void checkStream(HistoryEvidence.Connection connection, Minority minority) {
        Exchange head = connection.head();
        if (!head.isOk() || head.server() != minority.server() || connection.closedMs < minority.fromMs()) {
            return;
        }
        long limitMs = Math.max(minority.fromMs() + GRACE_MS, head.repliedMs()) + CheckFindings.SLACK_MS;
        if (limitMs < minority.toMs() && connection.closedMs > limitMs) {
            findings.breach(
                    Rule.MINORITY_STREAM,
                    "%s was open until %d, but cut off at %d",
                    connection,
                    connection.closedMs,
                    minority.fromMs());
        }
    }
}
