package io.tailwatch.simulator;

import io.tailwatch.model.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Lists the queries that some traffic calls for, before any of its ticks is driven. */
final class RidePlanner {
    /** Makes a seat's nth ride, which starts in that tick. */
    interface Seats {
        Ride ride(int seat, int number, int start);
    }

    /** Each seat's first ride in order of seat, and all the others. */
    record Plan(List<Ride> first, List<Ride> later) {}

    private RidePlanner() {}

    static Plan plan(Timetable timetable, int seatCount, int ticks, Seats seats) {
        List<Ride> first = new ArrayList<>();
        List<Ride> later = new ArrayList<>();
        Ride[] current = new Ride[seatCount];
        int[] numbers = new int[seatCount];
        Arrays.setAll(current, seat -> seats.ride(seat, 0, 0));
        Arrays.stream(current).filter(ride -> ride.from() < ticks).forEach(first::add);
        SplittableRandom draws = new SplittableRandom(timetable.seed());
        for (int tick = 0; tick < ticks; tick++) {
            for (int seat = 0; seat < seatCount; seat++) {
                if (current[seat].until() < tick) {
                    current[seat] = seats.ride(seat, ++numbers[seat], tick);
                    later.add(current[seat]);
                }
            }
            for (int left = timetable.briefQueries(seatCount, tick); left > 0; left--) {
                Ride on = current[draws.nextInt(seatCount)];
                int k = (int) StrictMath.pow(Query.MAX_K + 1, draws.nextDouble());
                int until = Math.min(ticks - 1, draws.nextInt(4) == 0 ? tick : tick + draws.nextInt(1, 20));
                later.add(on.brief(k, tick, until));
            }
        }
        return new Plan(first, later);
    }
}
