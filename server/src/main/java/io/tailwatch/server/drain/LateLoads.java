package io.tailwatch.server.drain;

import io.tailwatch.model.Schedule;
import io.tailwatch.runtime.TickTrace.Step;
import io.tailwatch.server.trace.TraceNews;
import io.tailwatch.transport.Drain.Cause;
import java.util.List;
import java.util.Map;

/** Whether this server's region is often loaded far later than the others, while their searches end early. */
final class LateLoads {
    private static final int KEPT_TICKS = 5;
    private static final int LATE_TICKS = 3;
    private static final int LATER_BY = 2;

    /** Every server has told of a tick by then, and still does. */
    private static final int TOLD_AFTER_TICKS = 3;

    private final TraceNews news;
    private final Schedule schedule;
    private long judgedTick;

    /** A bit for each tick, the newest lowest. */
    private int late;

    private int easy;
    private Finding latest = Finding.NONE;

    LateLoads(TraceNews news) {
        this.news = news;
        schedule = news.schedule();
    }

    /** Called many times a second. */
    void review() {
        long tick = schedule.lastClosedAt(news.liveness().nowMillis()) - TOLD_AFTER_TICKS;
        if (tick == judgedTick) {
            return;
        }
        judgedTick = tick;
        List<Map<Step, Long>> regions = news.liveness().members().stream()
                .map(member -> news.toldBy(member.id()).getOrDefault(tick, Map.of()))
                .filter(ends -> ends.containsKey(Step.START))
                .toList();
        // A region that is far behind skips ticks.
        boolean hasRegion =
                news.own(tick).containsKey(Step.START) || news.own(tick + 1).containsKey(Step.START);
        long own = end(Step.LOAD, news.own(tick));
        long usual = median(Step.LOAD, regions);
        boolean isLate = hasRegion && own >= Math.max(schedule.tickMillis() / 2, LATER_BY * usual);
        late = shifted(late, isLate);
        if (isLate) {
            latest = new Finding(
                    Cause.SLOW_REGION,
                    (double) own,
                    "its paths were loaded " + own + " ms after the close, and the others' after " + usual);
        }
        easy = shifted(easy, median(Step.SEARCH, regions) <= schedule.searchMillis() * 3 / 4);
    }

    boolean areFrequent() {
        return Integer.bitCount(late) >= LATE_TICKS;
    }

    /** Of the last tick that was late. */
    Finding finding() {
        return latest;
    }

    boolean othersAreEarly() {
        return Integer.bitCount(easy) > KEPT_TICKS / 2;
    }

    private static int shifted(int bits, boolean newest) {
        return (bits << 1 | (newest ? 1 : 0)) & ((1 << KEPT_TICKS) - 1);
    }

    private long median(Step step, List<Map<Step, Long>> regions) {
        return regions.stream()
                .mapToLong(ends -> end(step, ends))
                .sorted()
                .skip(regions.size() / 2)
                .findFirst()
                .orElse(schedule.tickMillis());
    }

    private long end(Step step, Map<Step, Long> ends) {
        return ends.getOrDefault(step, schedule.tickMillis());
    }
}
