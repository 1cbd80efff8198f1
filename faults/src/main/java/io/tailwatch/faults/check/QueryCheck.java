package io.tailwatch.faults.check;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.model.Query;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Promise 3, for queries: what was acknowledged stays so. Gives the ticks at which each query must or may stand. */
final class QueryCheck {
    /** What the replies say of one query. */
    static final class Life {
        final Query query;
        /** The largest long if it was never acknowledged. */
        long firstTick = Long.MAX_VALUE;
        /** It surely stood through this tick. */
        long sureUntil;
        /** It surely did not stand after this tick. */
        long lastTick;

        boolean hasLoosePut;

        Life(Query query) {
            this.query = query;
            sureUntil = query.untilTick();
            lastTick = query.untilTick();
        }

        boolean mustStand(long tick) {
            return firstTick <= tick && tick <= sureUntil;
        }

        boolean mayStand(long tick) {
            return (firstTick <= tick || (hasLoosePut && firstTick == Long.MAX_VALUE)) && tick <= lastTick;
        }
    }

    private static final int MAX_START_TICKS = 2;

    private final HistoryEvidence evidence;
    private final CheckFindings findings;
    private final Map<Long, Life> lives = new HashMap<>();

    QueryCheck(HistoryEvidence evidence, CheckFindings findings) {
        this.evidence = evidence;
        this.findings = findings;
    }

    Map<Long, Life> run() {
        for (Event.Put put : evidence.all(Event.Put.class)) {
            if (put.rival()) {
                expect(
                        put.exchange(),
                        409,
                        put.exchange().isOk() ? Rule.LOST_QUERY : Rule.UNEXPECTED,
                        put.query().id());
            } else {
                onPut(lives.computeIfAbsent(put.query().id(), _ -> new Life(put.query())), put.exchange());
            }
        }
        Set<Long> deletedUnseen = new HashSet<>();
        for (Event.Deleted deleted : evidence.all(Event.Deleted.class)) {
            Life life = Objects.requireNonNull(lives.get(deleted.query()));
            onDelete(life, deleted.exchange(), deletedUnseen);
        }
        findings.count(
                "queries acknowledged",
                lives.values().stream()
                        .filter(life -> life.firstTick != Long.MAX_VALUE)
                        .count());
        findings.count(
                "queries refused",
                lives.values().stream()
                        .filter(life -> life.firstTick == Long.MAX_VALUE)
                        .count());
        return lives;
    }

    private void onPut(Life life, Exchange exchange) {
        expect(exchange, 200, exchange.status() == 409 ? Rule.LOST_QUERY : Rule.UNEXPECTED, life.query.id());
        if (!exchange.isOk()) {
            life.hasLoosePut |= !exchange.isRefusal();
            return;
        }
        long first = RecordedReplies.json(exchange).required("first_tick").asLong();
        if (life.firstTick != Long.MAX_VALUE && life.firstTick != first) {
            findings.breach(
                    Rule.LOST_QUERY, "query %d had first tick %d: %s", life.query.id(), life.firstTick, exchange);
        }
        if (first > evidence.schedule().tickAt(exchange.repliedMs() + CheckFindings.SLACK_MS) + MAX_START_TICKS) {
            findings.breach(Rule.LATE_START, "query %d: %s", life.query.id(), exchange);
        }
        life.firstTick = Math.min(life.firstTick, first);
    }

    private void onDelete(Life life, Exchange exchange, Set<Long> deletedUnseen) {
        long id = life.query.id();
        if (exchange.status() == 404 && deletedUnseen.contains(id)) {
            return;
        }
        expect(exchange, 200, exchange.status() == 404 ? Rule.LOST_QUERY : Rule.UNEXPECTED, id);
        if (exchange.isOk()) {
            life.lastTick = RecordedReplies.json(exchange).required("last_tick").asLong();
            life.sureUntil = life.lastTick;
        } else if (!exchange.isRefusal()) {
            deletedUnseen.add(id);
            // A cluster that is behind may end the query at a tick long past.
            life.sureUntil = Long.MIN_VALUE;
        }
    }

    private void expect(Exchange exchange, int wanted, Rule otherwise, long query) {
        int status = exchange.status();
        if (status > 0 && status != wanted && status != 429 && status != 503 && status != 504) {
            findings.breach(otherwise, "query %d should get %d: %s", query, wanted, exchange);
        }
    }
}
