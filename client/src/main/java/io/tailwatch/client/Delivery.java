package io.tailwatch.client;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.wire.Json;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What is known of one request's positions, and the next attempt for those still in doubt. */
final class Delivery {
    private record Rejection(int index, String reason) {}

    /** A listed refusal takes twice the bytes of its position, so an overloaded cluster is asked for a digit each. */
    private static final String PATH = "/v1/positions?brief=true";

    private record Answer(
            @Nullable List<Rejection> rejected, @Nullable String outcomes) {
        List<Rejection> rejections() {
            return outcomes == null
                    ? Objects.requireNonNull(rejected)
                    : IntStream.range(0, outcomes.length())
                            .filter(i -> outcomes.charAt(i) != '0')
                            .mapToObj(i -> new Rejection(
                                    i,
                                    Outcome.ofCode((byte) (outcomes.charAt(i) - '0'))
                                            .reason()))
                            .toList();
        }
    }

    /** Each position's outcome. A new array reads as all accepted, which is what a reply means by not listing one. */
    private final byte[] codes;

    /** For each position, whether an attempt may have stored it without our hearing so. */
    private final boolean[] maybeStored;

    /** The positions without a final outcome, and their indexes in the whole batch. */
    private Cargo open;

    private int[] openIndexes;
    private boolean foundLate;
    private boolean mayHaveSaved;

    Delivery(Cargo batch) {
        codes = new byte[batch.size()];
        maybeStored = new boolean[batch.size()];
        open = batch;
        openIndexes = new int[batch.size()];
        Arrays.setAll(openIndexes, index -> index);
    }

    long tick() {
        return open.tick();
    }

    /** Whether a reply has shown that its tick is closed. */
    boolean foundLate() {
        return foundLate;
    }

    int unsettled() {
        return open.size();
    }

    /** Takes in the reply to the latest call, and throws if the cluster refuses it outright. */
    void learn(Reply reply) {
        mayHaveSaved |= reply.hidesOutcome() || reply.isSuccess();
        if (reply.hidesOutcome()) {
            Arrays.stream(openIndexes).forEach(index -> maybeStored[index] = true);
        }
        if (reply.isSuccess()) {
            settle(Json.read(reply.body(), Answer.class).rejections());
        } else if (!reply.isWorthRepeating()) {
            throw (mayHaveSaved ? reply.hidingOutcome() : reply).asException();
        }
    }

    Call call(boolean json) {
        return open.post(PATH, json);
    }

    private void settle(List<Rejection> rejections) {
        IntStream.Builder inDoubt = IntStream.builder();
        for (Rejection rejection : rejections) {
            int index = openIndexes[rejection.index()];
            Outcome outcome = Outcome.ofReason(rejection.reason());
            foundLate |= outcome == Outcome.LATE;
            maybeStored[index] |= outcome == Outcome.UNKNOWN;
            // An attempt held by a paused server may yet arrive when the tick is no longer early.
            if (outcome == Outcome.UNAVAILABLE
                    || outcome == Outcome.UNKNOWN
                    || (outcome == Outcome.EARLY && maybeStored[index])) {
                inDoubt.add(rejection.index());
            } else {
                codes[index] = (outcome == Outcome.EXPIRED && maybeStored[index] ? Outcome.UNKNOWN : outcome).code();
            }
        }
        int[] places = inDoubt.build().sorted().toArray();
        open = open.select(places);
        openIndexes = Arrays.stream(places).map(place -> openIndexes[place]).toArray();
    }

    Receipt receipt() {
        // A later reply accepts an open position by not listing it, so its own code must stay.
        byte[] shown = openIndexes.length == 0 ? codes : codes.clone();
        for (int index : openIndexes) {
            shown[index] = (maybeStored[index] ? Outcome.UNKNOWN : Outcome.UNAVAILABLE).code();
        }
        return new Receipt(open.tick(), shown);
    }
}
