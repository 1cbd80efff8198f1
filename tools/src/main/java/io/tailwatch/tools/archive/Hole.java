package io.tailwatch.tools.archive;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Consecutive ticks that each had under half of the usual positions.
 *
 * @param fewest in any of them
 */
public record Hole(long firstTick, long lastTick, int fewest, int usual) {
    /** The usual number is the median of so many of the nearest ticks that are in no hole. So it follows the day, and no outage. */
    static final int USUAL_TICKS = 15;

    /** @param positions of each tick from that one on */
    static List<Hole> among(long firstTick, int[] positions) {
        return among(firstTick, positions, List.of(), List.of());
    }

    /** Those before and after, oldest first, only say what is usual. A hole may cover all of the ticks. */
    static List<Hole> among(long firstTick, int[] positions, List<Integer> before, List<Integer> after) {
        List<Integer> ticks = IntStream.range(0, positions.length).boxed().toList();
        int[] missed = new int[positions.length];
        mark(List.of(), ticks, positions, missed);
        mark(before, ticks, positions, missed);
        // A hole that began before the first tick shows only by its end.
        mark(List.of(), ticks.reversed(), positions, missed);
        mark(after.reversed(), ticks.reversed(), positions, missed);
        List<Hole> holes = new ArrayList<>();
        for (int from = 0, to = 0; from < positions.length; from = ++to) {
            while (to < positions.length && missed[to] > 0) {
                to++;
            }
            if (to > from) {
                int fewest = Arrays.stream(positions, from, to).min().orElseThrow();
                int usual = Arrays.stream(missed, from, to).max().orElseThrow();
                holes.add(new Hole(firstTick + from, firstTick + to - 1, fewest, usual));
            }
        }
        return holes;
    }

    /** Notes the usual number for each tick that falls short of it, judged by those before it in this order. */
    private static void mark(List<Integer> leading, List<Integer> ticks, int[] positions, int[] missed) {
        Deque<Integer> recent = new ArrayDeque<>();
        if (leading.isEmpty()) {
            ticks.stream().limit(USUAL_TICKS).forEach(tick -> recent.add(positions[tick]));
        }
        // Few, since they may be minutes apart, but enough to outvote one burst.
        leading.stream().limit(3).forEach(recent::add);
        for (int count : leading) {
            var _ = shortfall(recent, count);
        }
        for (int tick : ticks) {
            missed[tick] = Math.max(missed[tick], shortfall(recent, positions[tick]));
        }
    }

    /** The usual number if this one is under half of it. Otherwise 0, and it becomes one of the recent. */
    private static int shortfall(Deque<Integer> recent, int count) {
        int usual = recent.stream().sorted().toList().get(recent.size() / 2);
        if (2L * count < usual) {
            return usual;
        }
        recent.add(count);
        if (recent.size() > USUAL_TICKS) {
            recent.remove();
        }
        return 0;
    }

    /** What the archive lacks says nothing of the fleet. */
    Stream<Hole> without(TickRanges gaps, LongToIntFunction positions) {
        return TickRanges.of(firstTick, lastTick).without(gaps).runs().stream()
                .map(run -> new Hole(
                        run.first(),
                        run.last(),
                        LongStream.rangeClosed(run.first(), run.last())
                                .mapToInt(positions)
                                .min()
                                .orElseThrow(),
                        usual));
    }

    public String in(Wording wording) {
        return "%s: as few as %d of about %d".formatted(wording.ticks(firstTick, lastTick), fewest, usual);
    }

    @Override
    public String toString() {
        return in(Wording.PLAIN);
    }
}
