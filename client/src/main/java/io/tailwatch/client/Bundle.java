package io.tailwatch.client;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.wire.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The open positions of batches of one kind, for one attempt. */
final class Bundle {
    /** Servers refuse large requests first, so a bundle stays well below the limit. */
    static final int MAX_POSITIONS = 16_384;

    /** A listed refusal takes twice the bytes of its position, so an overloaded cluster is asked for a digit each. */
    private static final String PATH = "/v1/positions?brief=true";

    interface Post {
        Reply ask(Call call) throws InterruptedException;
    }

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

    /** Makes the attempt, in several requests if one would be too large. The reply stands for them all. */
    Reply send(boolean json, BodyLimit limit, Post post) throws InterruptedException {
        Payload all = parts.get(0).join(parts);
        outcomes = new byte[all.size()];
        Arrays.fill(outcomes, Outcome.UNAVAILABLE.code());
        return new Attempt(json, limit, post)
                .send(all, IntStream.range(0, all.size()).toArray());
    }

    private final class Attempt {
        private final boolean json;
        private final BodyLimit limit;
        private final Post post;

        Attempt(boolean json, BodyLimit limit, Post post) {
            this.json = json;
            this.limit = limit;
            this.post = post;
        }

        /** @param places of these positions in the bundle */
        Reply send(Payload positions, int[] places) throws InterruptedException {
            Call call = positions.post(PATH, json);
            if (places.length > 1 && call.body().length > limit.bytes()) {
                return sendInHalves(positions, places);
            }
            Reply reply = post.ask(call);
            if (places.length > 1 && reply.status() == Reply.TOO_LARGE) {
                reply = sendInHalves(positions, places);
                if (reply.isSuccess()) {
                    limit.refused(call.body().length);
                }
            } else if (reply.isSuccess()) {
                byte[] codes = Json.read(reply.body(), Answer.class).codes(places.length);
                for (int i = 0; i < places.length; i++) {
                    outcomes[places[i]] = codes[i];
                }
            }
            return reply;
        }

        /** A vehicle's positions stay together, since a server chooses among those of one request. */
        private Reply sendInHalves(Payload positions, int[] places) throws InterruptedException {
            int size = places.length;
            long[] vehicles = IntStream.range(0, size)
                    .mapToLong(positions::vehicle)
                    .distinct()
                    .sorted()
                    .toArray();
            IntPredicate isInFirst = vehicles.length == 1
                    ? i -> i < size / 2
                    : i -> positions.vehicle(i) < vehicles[vehicles.length / 2];
            Reply first = sendThose(isInFirst, positions, places);
            if (!first.isSuccess()) {
                return first;
            }
            Reply second = sendThose(isInFirst.negate(), positions, places);
            // What the second half lacks stays open, unless its refusal is final.
            Reply both = second.isSuccess() || second.isWorthRepeating() ? first : second.hidingOutcome();
            return second.hidesOutcome() ? both.hidingOutcome() : both;
        }

        private Reply sendThose(IntPredicate test, Payload positions, int[] places) throws InterruptedException {
            int[] indexes = IntStream.range(0, places.length).filter(test).toArray();
            return send(
                    positions.select(indexes),
                    Arrays.stream(indexes).map(i -> places[i]).toArray());
        }
    }

    /** Gives each batch its part of the reply. */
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
