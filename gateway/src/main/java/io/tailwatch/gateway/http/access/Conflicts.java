package io.tailwatch.gateway.http.access;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tailwatch.log.Overload;
import io.tailwatch.model.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Positions that differed from the saved ones, as guesses at a vehicle's place do.
 *
 * @param withheld those whose outcome was not told, since their vehicle has had too many conflicts
 * @param vehicles the first few that it was about
 */
public record Conflicts(long answered, long withheld, List<Long> vehicles) {
    private static final int MOST_VEHICLES = 16;

    public static Conflicts of(long[] vehicles, byte[] outcomes) {
        int[] answered = placesOf(Outcome.CONFLICT.code(), outcomes);
        int[] withheld = placesOf(Overload.TOO_MANY_CONFLICTS.code(), outcomes);
        return new Conflicts(
                answered.length,
                withheld.length,
                firstFew(IntStream.concat(IntStream.of(withheld), IntStream.of(answered))
                        .mapToObj(i -> vehicles[i])));
    }

    @JsonIgnore
    public boolean isEmpty() {
        return answered + withheld == 0;
    }

    Conflicts plus(Conflicts later) {
        return new Conflicts(
                answered + later.answered,
                withheld + later.withheld,
                firstFew(Stream.concat(vehicles.stream(), later.vehicles.stream())));
    }

    private static int[] placesOf(byte code, byte[] outcomes) {
        return IntStream.range(0, outcomes.length)
                .filter(i -> outcomes[i] == code)
                .toArray();
    }

    private static List<Long> firstFew(Stream<Long> vehicles) {
        return vehicles.distinct().limit(MOST_VEHICLES).toList();
    }
}
