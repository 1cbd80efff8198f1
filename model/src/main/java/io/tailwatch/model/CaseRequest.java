package io.tailwatch.model;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A question to an archive about a past ride, as its user wrote it. Each id is a name or a number.
 *
 * @param rider in place of a query, with {@code k}, {@code measure} and {@code exclude}
 * @param from a tick or an ISO time, as {@code until} is
 * @param history the only one to read, whoever served the ticks
 * @param partial whether results that need a tick which is not whole are given, as incomplete
 */
public record CaseRequest(
        @Nullable String query,
        @Nullable String rider,
        @Nullable Integer k,
        @Nullable String measure,
        List<String> exclude,
        String from,
        String until,
        @Nullable Integer history,
        boolean partial) {

    /** A refusal puts the prefix, such as {@code --}, before each field's name. */
    public CaseRequest checked(String prefix) {
        if ((query == null) == (rider == null)) {
            throw new BadInputException("give either %1$squery or %1$srider".formatted(prefix));
        }
        if (query != null && (k != null || measure != null || !exclude.isEmpty())) {
            throw new BadInputException(("a query has its own k and measure, and its own exclusions: to choose others,"
                            + " give %1$srider in place of %1$squery")
                    .formatted(prefix));
        }
        if (k != null && (k < 1 || k > Query.MAX_K)) {
            throw new BadInputException("%sk is %d, but must be from 1 to %d".formatted(prefix, k, Query.MAX_K));
        }
        if (Measure.named(measure).isEmpty()) {
            throw new BadInputException(prefix + "measure must be " + Measure.CHOICES);
        }
        if (exclude.size() > Query.MAX_EXCLUDED) {
            throw new BadInputException("%sexclude is given %d times, but takes at most %d vehicles"
                    .formatted(prefix, exclude.size(), Query.MAX_EXCLUDED));
        }
        return this;
    }

    /** The query that the rider would have had. */
    public Query supposed() {
        Query plain = Query.of("0", Objects.requireNonNull(rider), k == null ? Query.DEFAULT_K : k);
        return new Query(
                plain.id(),
                plain.rider(),
                plain.k(),
                plain.feed(),
                exclude.stream().map(Names::number).toList(),
                plain.fromTick(),
                plain.untilTick(),
                Measure.named(measure).orElseThrow(),
                new QueryNames(
                        null,
                        plain.names().rider(),
                        exclude.stream().filter(id -> Names.nameOf(id) != null).toList()));
    }
}
