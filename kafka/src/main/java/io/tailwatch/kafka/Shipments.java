package io.tailwatch.kafka;

import io.tailwatch.client.CoordinateBatch;
import io.tailwatch.client.Receipt;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.apache.kafka.connect.errors.ConnectException;

/** A task's positions on their way to a final outcome, in batches of one tick and form. Not thread-safe. */
final class Shipments {
    private static final int MAX_BATCH = 16_384;

    private record Kind(long tick, boolean coordinates, boolean carried) {}

    private record Sent(Kind kind, List<Position> positions, CompletableFuture<Receipt> receipt) {}

    private final TailwatchClient client;
    private final Tally tally;
    private final Map<Kind, List<Position>> waiting = new HashMap<>();
    private final List<Sent> sent = new ArrayList<>();
    private final List<Sent> setAside = new ArrayList<>();
    private long setAsideBefore;
    private int waitingCount;

    Shipments(TailwatchClient client, Tally tally) {
        this.client = client;
        this.tally = tally;
    }

    void add(long tick, Position position, boolean carried) {
        waiting.computeIfAbsent(new Kind(tick, position.coordinates() != null, carried), kind -> new ArrayList<>())
                .add(position);
        waitingCount++;
    }

    void send() {
        waiting.forEach((kind, all) -> {
            for (int from = 0; from < all.size(); from += MAX_BATCH) {
                List<Position> some = all.subList(from, Math.min(all.size(), from + MAX_BATCH));
                sent.add(new Sent(kind, some, send(kind, some)));
            }
        });
        waiting.clear();
        waitingCount = 0;
    }

    private CompletableFuture<Receipt> send(Kind kind, List<Position> positions) {
        if (kind.coordinates) {
            return client.send(new CoordinateBatch(
                    kind.tick,
                    positions.stream()
                            .map(position -> Objects.requireNonNull(position.coordinates()))
                            .toList()));
        }
        PositionBatch.Builder batch = new PositionBatch.Builder(kind.tick);
        positions.forEach(position -> batch.add(position.vehicle(), position.edge(), position.offsetDm()));
        return client.send(batch.build());
    }

    /** Takes in the outcomes that have come. Throws if the cluster has refused a request outright, which settles nothing. */
    void settle() {
        for (List<Sent> batches : List.of(sent, setAside)) {
            batches.removeIf(batch -> batch.receipt.isDone() && settled(batch));
        }
    }

    /**
     * What a lost shard was sent may get no outcome for minutes, and must not keep its successor's ticks waiting. So it stops
     * counting towards the {@link #size}. That is done once for each successor, which bounds the memory.
     */
    void setAsideBefore(long renewedTick) {
        if (renewedTick > setAsideBefore) {
            setAsideBefore = renewedTick;
            sent.removeIf(batch -> batch.kind.tick < renewedTick && setAside.add(batch));
        }
    }

    private boolean settled(Sent batch) {
        Receipt receipt;
        try {
            receipt = batch.receipt.join();
        } catch (CompletionException e) {
            throw new ConnectException(e.getMessage(), e);
        }
        tally.count(batch.kind.carried ? "carried" : "saved", receipt.count(Outcome.ACCEPTED));
        for (int i = 0; i < batch.positions.size(); i++) {
            Outcome outcome = receipt.outcome(i);
            if (outcome == Outcome.UNAVAILABLE) {
                // The client had no room or thread for it.
                add(batch.kind.tick, batch.positions.get(i), batch.kind.carried);
            } else if (outcome != Outcome.ACCEPTED) {
                refuse(batch.positions.get(i), outcome);
            }
        }
        return true;
    }

    void refuse(Position position, Outcome outcome) {
        String detail = switch (outcome) {
            case INVALID -> position.whyInvalid();
            case EARLY -> "its time is over two ticks ahead of the cluster's";
            case EXPIRED -> "its tick has left the log";
            case CONFLICT -> "the device has another position in that tick";
            case LATE -> "its tick had closed; see the cluster's --close-delay-ms";
            default -> "a fault hid whether it was saved, until its tick had left the log";
        };
        tally.refuse(position.record(), outcome.reason(), detail);
    }

    int size() {
        return waitingCount
                + sent.stream().mapToInt(batch -> batch.positions.size()).sum();
    }

    Stream<Position> unsettled() {
        return Stream.concat(
                        waiting.values().stream(),
                        Stream.concat(sent.stream(), setAside.stream()).map(Sent::positions))
                .flatMap(List::stream);
    }
}
