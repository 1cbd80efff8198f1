package io.tailwatch.region.tick;

import io.tailwatch.paths.map.RegionView;
import io.tailwatch.region.results.DeliveryTimes;
import io.tailwatch.runtime.Loop;
import java.time.Duration;

/** Says which of a tick's times have come, and wakes the asker when one that it asked about does. For the loop. */
final class Deadlines {
    private final TickParts parts;
    private final Loop loop;
    private final Runnable wake;
    private final SearchLimit limit;
    private long alarmMillis;

    Deadlines(TickParts parts, Loop loop, Runnable wake) {
        this.parts = parts;
        this.loop = loop;
        this.wake = wake;
        limit = new SearchLimit(parts.liveness(), parts.config().schedule());
    }

    /** Before a tick's search, for that and the later ones. */
    void allowForDelivery(RegionView task) {
        DeliveryTimes times = parts.results().times();
        limit.review(task.map().servers(), times.copyMillis(), times.gatewaysMillis());
    }

    boolean searchesAreOver(long tick) {
        return isOver(tick, parts.config().schedule().searchMillis());
    }

    boolean answersAreOver(long tick) {
        return isOver(tick, parts.config().schedule().answerMillis());
    }

    boolean higherTiersAreOver(long tick) {
        return isOver(tick, parts.timing().higherTiersMillis());
    }

    /** Until how long after its close a tick's probes are answered just now. */
    long answerMillis() {
        return parts.config().schedule().answerMillis() - limit.soonerMillis();
    }

    private boolean isOver(long tick, long latestMillis) {
        return hasCome(parts.clock().afterClose(tick, latestMillis - limit.soonerMillis()));
    }

    /** For a pause that began so long after the tick's close. Never on the manual clock. */
    boolean pauseIsOver(long tick, long startMillis) {
        return hasCome(parts.clock().afterClose(tick + 1, parts.timing().pauseOverrunMillis(startMillis)));
    }

    long latestFetchMillis(long tick) {
        return parts.clock().afterClose(tick, parts.timing().latestHandoverMillis());
    }

    /** The region is stepped often, so an alarm is set only for a time that may come before it next is. */
    boolean hasCome(long millis) {
        long left = millis - parts.liveness().nowMillis();
        if (left > 0 && left <= TickTiming.RECHECK.toMillis() && millis != alarmMillis) {
            alarmMillis = millis;
            loop.after(Duration.ofMillis(left), wake);
        }
        return left <= 0;
    }
}
