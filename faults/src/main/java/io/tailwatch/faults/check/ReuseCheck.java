package io.tailwatch.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.faults.check.QueryCheck.Life;
import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.Health;
import io.tailwatch.faults.history.RecordedReplies;
import java.util.HashMap;
import java.util.Map;

/**
 * Promise 3, for ids that are used again: each change does what it says, and no old copy undoes it. One client owns
 * each id and settles a change before it makes the next, so the replies that settle them tell the id's whole story.
 */
final class ReuseCheck {
    private record Change(long id, int use, boolean ends) {
        static Change of(Event.Reused reused) {
            return new Change(reused.query().id(), reused.use(), reused.ends());
        }
    }

    private final HistoryEvidence evidence;
    private final CheckFindings findings;
    private final Lives lives;
    private final Map<Change, Long> firstSentMs = new HashMap<>();
    private final Map<Change, Event.Reused> unsettled = new HashMap<>();
    private final Map<Long, Life> standing = new HashMap<>();

    ReuseCheck(HistoryEvidence evidence, Lives lives, CheckFindings findings) {
        this.evidence = evidence;
        this.lives = lives;
        this.findings = findings;
    }

    void run() {
        for (Event.Reused copy : evidence.all(Event.Reused.class)) {
            firstSentMs.merge(Change.of(copy), copy.exchange().sentMs(), Math::min);
            unsettled.put(Change.of(copy), copy);
            if (copy.exchange().status() == 412 && !copy.settles()) {
                findings.count("old copies of a change turned away", 1);
            }
        }
        evidence.all(Event.Reused.class).stream().filter(Event.Reused::settles).forEach(this::check);
        unsettled.values().forEach(this::allowFor);
        evidence.all(Event.NoVersion.class).forEach(this::check);
    }

    /** The run ended before an id's last change was settled. It may have been made, at any time after it was sent. */
    private void allowFor(Event.Reused copy) {
        long firstMs = firstSentMs.getOrDefault(Change.of(copy), 0L);
        if (copy.exchange().repliedMs() - firstMs > Health.RECOVERY_LIMIT.toMillis()) {
            findings.breach(
                    Rule.UNSETTLED_CHANGE,
                    "use %d of query %d: %s",
                    copy.use(),
                    copy.query().id(),
                    copy.exchange());
        }
        long madeTick = evidence.surelyBegunBy(firstMs);
        Life life = standing.get(copy.query().id());
        findings.count("changes that the run ended before settling", 1);
        if (!copy.ends()) {
            Life possible = new Life(copy.query());
            possible.firstTick = madeTick + 1;
            possible.sureUntil = madeTick;
            lives.add(possible);
        } else if (life != null) {
            life.sureUntil = madeTick;
        }
    }

    private void check(Event.NoVersion plain) {
        Exchange exchange = plain.exchange();
        if (exchange.status() / 100 == 2) {
            findings.breach(
                    Rule.SERVED_WITHOUT_VERSION,
                    "%s in use %d of query %d: %s",
                    plain.request(),
                    plain.use(),
                    plain.query(),
                    exchange);
        } else if (exchange.status() == 428) {
            findings.count("requests that were asked for a version", 1);
        }
    }

    private void check(Event.Reused change) {
        long id = change.query().id();
        Exchange exchange = change.exchange();
        unsettled.remove(Change.of(change));
        Life life = standing.remove(id);
        if (!exchange.isOk()) {
            findings.breach(Rule.UNDONE_CHANGE, "use %d of query %d: %s", change.use(), id, exchange);
            return;
        }
        // A change takes effect after the tick in which it is made. Any sooner, and an older one has done it.
        long madeTick = evidence.surelyBegunBy(firstSentMs.getOrDefault(Change.of(change), 0L));
        JsonNode reply = RecordedReplies.json(exchange);
        long firstTick = reply.required("first_tick").asLong();
        if (!change.ends()) {
            findings.count("uses of a query id that is used again", 1);
            life = new Life(change.query());
            life.firstTick = firstTick;
            lives.add(life);
            standing.put(id, life);
            if (firstTick <= madeTick) {
                findings.breach(Rule.UNDONE_CHANGE, "query %d stood before use %d: %s", id, change.use(), exchange);
            }
        } else if (life != null) {
            life.lastTick = reply.required("last_tick").asLong();
            life.sureUntil = life.lastTick;
            if (life.lastTick < madeTick
                    || firstTick != life.firstTick
                    || reply.required("rider").asLong() != life.query.rider()) {
                findings.breach(
                        Rule.UNDONE_CHANGE,
                        "use %d of query %d, from tick %d, was not there to end: %s",
                        change.use(),
                        id,
                        life.firstTick,
                        exchange);
            }
        }
    }
}
