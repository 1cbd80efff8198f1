package io.tailwatch.client;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.wire.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The open positions of batches of one kind, for one attempt. */
final class Bundle {
    /** Servers refuse large requests first, so a bundle stays well below the limit. */
    static final int MAX_POSITIONS = 16_384;

    /** A listed refusal takes twice the bytes of its position, so an overloaded cluster is asked for a digit each. */
    private static final String PATH = "/v1/positions?brief=true";

    private record Rejection(int index, String reason) {}

    private record Answer(
            @Nullable List<Rejection> rejected, @Nullable String outcomes) {
        /** A new array reads as all accepted, which is what a reply means by not listing a position. */
        byte[] codes(int size) {
            byte[] codes = new byte[size];
            if (outcomes == null) {
                Objects.requireNonNull(rejected)
                        .forEach(one ->
                                codes[one.index] = Outcome.ofReason(one.reason).code());
            } else {
                for (int i = 0; i < size; i++) {
                    codes[i] = Outcome.ofCode((byte) (outcomes.charAt(i) - '0')).code();
                }
            }
            return codes;
        }
    }

    private final List<Delivery> batches = new ArrayList<>();
    private final List<Payload> parts = new ArrayList<>();
    private byte[] outcomes = {};

    /** Leaves out those that have ended. */
    Bundle(List<Delivery> candidates) {
        for (Delivery batch : candidates) {
            Payload part = batch.depart();
            if (part != null) {
                batches.add(batch);
                parts.add(part);
            }
        }
    }

    boolean isEmpty() {
        return batches.isEmpty();
    }

    /** That of the batch with the most time left. The others end by themselves. */
    Backoff backoff() {
        return batches.stream()
                .map(batch -> batch.backoff)
                .reduce(Backoff::younger)
                .orElseThrow();
    }

    Call call(boolean json) {
        return parts.get(0).join(parts).post(PATH, json);
    }

    void read(Reply reply) {
        if (reply.isSuccess()) {
            outcomes = Json.read(reply.body(), Answer.class)
                    .codes(parts.stream().mapToInt(Payload::size).sum());
        }
    }

    /** Gives each batch its part of the reply, which has been read. */
    void learn(Reply reply) {
        int from = 0;
        for (int i = 0; i < batches.size(); i++) {
            batches.get(i).learn(reply, outcomes, from);
            from += parts.get(i).size();
        }
    }

    /** With a greatest age, a fix of an open tick can be late too: it may be too old, or out of order. */
    boolean foundClosed(Reply reply) {
        boolean mayBeOpen = parts.get(0).kind().maxAgeMillis() != Payload.STRICT
                && reply.closesInMillis().orElse(1) > 0;
        return !mayBeOpen && IntStream.range(0, outcomes.length).anyMatch(i -> outcomes[i] == Outcome.LATE.code());
    }
}
