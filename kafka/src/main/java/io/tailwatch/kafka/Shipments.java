package io.tailwatch.kafka;

import io.tailwatch.client.CoordinateBatch;
import io.tailwatch.client.Receipt;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** A task's positions on their way to a final outcome, in batches of one tick and form. Not thread-safe. */
final class Shipments {
    private static final int MAX_BATCH = 16_384;

    /** With more the task reads no further. Each keeps its record for a dead letter, which is up to 1 kB. */
    private static final int MOST_UNDER_WAY = 100_000;

    static final int MOST_SET_ASIDE = 100_000;

    /** So long without any outcome is an outage. An election is shorter. */
    static final long OUTAGE_MILLIS = 3000;

    /** What is read in an outage is likely to be late, and only burdens the servers as they come back. */
    static final int MOST_IN_AN_OUTAGE = 10_000;

    enum Origin {
        NEW,
        CARRIED,
        /** Of the {@link Arrears}. It is set aside from the start, so that it takes no room from the present. */
        OWED
    }

    private record Kind(long tick, boolean coordinates, Origin origin) {}

    private final TailwatchClient client;
    private final Tally tally;
    private final Map<Kind, List<Position>> waiting = new HashMap<>();
    private final List<Sent> sent = new ArrayList<>();
    private final List<Sent> setAside = new ArrayList<>();
    private long setAsideBefore;
    private int waitingCount;
    private long silentSinceMillis = Long.MAX_VALUE;
    private boolean inOutage;

    Shipments(TailwatchClient client, Tally tally) {
        this.client = client;
        this.tally = tally;
    }

    void add(long tick, Position position, Origin origin) {
        waiting.computeIfAbsent(new Kind(tick, position.coordinates() != null, origin), kind -> new ArrayList<>())
                .add(position);
        waitingCount++;
    }

    void send() {
        waiting.forEach((kind, all) -> {
            for (int from = 0; from < all.size(); from += MAX_BATCH) {
                List<Position> some = all.subList(from, Math.min(all.size(), from + MAX_BATCH));
                (kind.origin == Origin.OWED ? setAside : sent).add(new Sent(kind, some));
            }
        });
        waiting.clear();
        waitingCount = 0;
    }

    private CompletableFuture<Receipt> send(Kind kind, List<Position> positions, Consumer<Receipt> soFar) {
        if (kind.coordinates) {
            return client.send(
                    new CoordinateBatch(
                            kind.tick,
                            positions.stream()
                                    .map(position -> Objects.requireNonNull(position.coordinates()))
                                    .toList()),
                    soFar);
        }
        PositionBatch.Builder batch = new PositionBatch.Builder(kind.tick);
        positions.forEach(position -> batch.add(position.vehicle(), position.edge(), position.offsetDm()));
        return client.send(batch.build(), soFar);
    }

    /** Takes in the outcomes that have come. Throws if the cluster has refused a request outright, which settles nothing. */
    void settle(long nowMillis, long lastClosedTick) {
        // A batch has positions of every shard, so one that has no leader would otherwise stop the task for all.
        boolean heard = sent.removeIf(batch -> batch.settle() && setAside.add(batch));
        if (heard && inOutage) {
            setAsideBefore(lastClosedTick + 1);
        }
        silentSinceMillis = heard || sent.isEmpty() ? Long.MAX_VALUE : Math.min(silentSinceMillis, nowMillis);
        inOutage = nowMillis - silentSinceMillis >= OUTAGE_MILLIS;
        setAside.forEach(Sent::settle);
        setAside.removeIf(batch -> batch.open.isEmpty());
    }

    /** While too many are set aside, stops sending the oldest that can no longer be saved, and hands over their records. */
    void letGo(long lastClosedTick, Consumer<SinkRecord> owe) {
        int held = setAsideCount();
        for (Iterator<Sent> oldest = setAside.iterator(); held > MOST_SET_ASIDE && oldest.hasNext(); ) {
            Sent batch = oldest.next();
            if (batch.kind.tick <= lastClosedTick) {
                batch.last.cancel(false);
                batch.open.forEach(position -> owe.accept(position.record()));
                held -= batch.open.size();
                oldest.remove();
            }
        }
    }

    /**
     * What was sent in an outage gets its outcomes slowly, and what a lost shard was sent may get none for minutes. Neither must
     * keep newer ticks waiting, so it stops counting towards the {@link #size}. That is done once for each tick given.
     */
    void setAsideBefore(long tick) {
        if (tick > setAsideBefore) {
            setAsideBefore = tick;
            sent.removeIf(batch -> batch.kind.tick < tick && setAside.add(batch));
        }
    }

    void refuse(Position position, Outcome outcome) {
        String detail = switch (outcome) {
            case INVALID -> position.whyInvalid();
            case EARLY -> "its time is over two ticks ahead of the cluster's";
            case EXPIRED -> "its tick has left the log, so nothing tells whether an earlier attempt saved it";
            case CONFLICT -> "the device has another position in that tick";
            case LATE -> "its tick had closed; see the cluster's --close-delay-ms";
            default -> "a fault hid for too long whether it was saved";
        };
        tally.refuse(position.record(), outcome.reason(), detail);
    }

    boolean isFull() {
        return size() >= MOST_UNDER_WAY || (inOutage && sizeOf(sent) >= MOST_IN_AN_OUTAGE);
    }

    int size() {
        return waitingCount + sizeOf(sent) + Math.max(0, setAsideCount() - MOST_SET_ASIDE);
    }

    int setAsideCount() {
        return sizeOf(setAside);
    }

    private static int sizeOf(Collection<Sent> batches) {
        return batches.stream().mapToInt(batch -> batch.open.size()).sum();
    }

    Stream<Position> unsettled() {
        return Stream.concat(
                        waiting.values().stream(),
                        Stream.concat(sent.stream(), setAside.stream()).map(batch -> batch.open))
                .flatMap(List::stream);
    }

    private final class Sent {
        private final Kind kind;
        private final CompletableFuture<Receipt> last;
        private final AtomicReference<@Nullable Receipt> soFar = new AtomicReference<>();

        /** The positions without a final outcome, and their indexes in a receipt. */
        private List<Position> open;

        private int[] indexes;

        Sent(Kind kind, List<Position> positions) {
            this.kind = kind;
            open = positions;
            indexes = IntStream.range(0, positions.size()).toArray();
            last = send(kind, positions, soFar::set);
        }

        /** Returns whether any position has got its outcome. */
        boolean settle() {
            boolean done = last.isDone();
            Receipt receipt = done ? lastReceipt() : soFar.getAndSet(null);
            if (receipt == null) {
                return false;
            }
            List<Position> left = new ArrayList<>();
            int accepted = 0;
            for (int i = 0; i < open.size(); i++) {
                Outcome outcome = receipt.outcome(indexes[i]);
                if (outcome == Outcome.ACCEPTED) {
                    accepted++;
                } else if (!done && (outcome == Outcome.UNAVAILABLE || outcome == Outcome.UNKNOWN)) {
                    indexes[left.size()] = indexes[i];
                    left.add(open.get(i));
                } else if (outcome == Outcome.UNAVAILABLE) {
                    // The client had no room or thread for it.
                    add(kind.tick, open.get(i), kind.origin);
                } else {
                    refuse(open.get(i), outcome);
                }
            }
            tally.count(kind.origin == Origin.CARRIED ? "carried" : "saved", accepted);
            boolean any = left.size() < open.size();
            open = left;
            indexes = Arrays.copyOf(indexes, left.size());
            return any;
        }

        private Receipt lastReceipt() {
            try {
                return last.join();
            } catch (CompletionException e) {
                throw new ConnectException(e.getMessage(), e);
            }
        }
    }
}
