package io.tailwatch.region.results;

import io.tailwatch.model.Result;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.HeapBytes;
import io.tailwatch.paths.Scratch;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps every part on a second server: a search's go to the next that are up, in order of id. Whichever of the two outlives the other
 * copies it again, so servers can be restarted one after another. Used on the store's loop.
 */
final class ResultCopies {
    /** Copying again sends about 30 MB a second. A minute of a city's region on five servers is 85 MB. */
    private static final Duration REPAIR_PAUSE = Duration.ofMillis(100);

    private static final int REPAIR_BYTES = 3 << 20;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** A new part goes to one more server after each such wait, long before a silent twin is found down. */
    private static final Duration OVERDUE = Duration.ofMillis(40);

    private static final int MOST_TRIED = 3;

    /** About 300 kB. One connection is often slower than its machine: 1.6 MB took 25 ms on one, and 9 ms on four. */
    private static final int PART_MATCHES = 20_000;

    private static final int MOST_PARTS = 8;
    private static final String STORE = "result store";

    private final Loop loop;
    private final Peers peers;
    private final Liveness liveness;
    private final Archive archive;
    private final Runnable onCopied;

    /** A server that comes back with an empty store has a new name for it, even if it was never seen down. */
    private final long name;

    /** @param onCopied is run whenever a part is found to be on two servers */
    ResultCopies(Loop loop, Peers peers, Liveness liveness, Archive archive, Runnable onCopied) {
        this.loop = loop;
        this.peers = peers;
        this.liveness = liveness;
        this.archive = archive;
        this.onCopied = onCopied;
        name = loop.random().nextLong(1, Long.MAX_VALUE);
        byte[] nameBytes = new ByteWriter(Long.BYTES).unsigned(name).toArray();
        peers.serve(Topic.RESULT_COPY, (_, request) -> {
            loop.execute(() -> receive(new ByteReader(request)));
            return CompletableFuture.completedFuture(nameBytes);
        });
        liveness.announce(STORE, nameBytes);
        var _ = loop.every(REPAIR_PAUSE, this::repair);
    }

    /** On any thread. */
    int partsFor(List<Result> results) {
        long matches = results.stream()
                .mapToLong(result -> result.vehicles().length + 1)
                .sum();
        return Math.clamp(Math.min(Math.ceilDiv(matches, PART_MATCHES), othersUp().length), 1, MOST_PARTS);
    }

    void keepNew(Part.Label label, PackedResults results) {
        Part part = new Part(label, results, liveness.members().size() == 1 ? name : Part.NO_TWIN);
        archive.add(part);
        copyUntilHeld(part, 0);
    }

    private void copyUntilHeld(Part part, int tried) {
        int[] others = othersUp();
        if (!part.wasCopied() && tried < Math.min(MOST_TRIED, others.length)) {
            send(part, others[(part.label.index() + tried) % others.length]);
            loop.after(OVERDUE, () -> copyUntilHeld(part, tried + 1));
        }
    }

    /** In order of id, from the next round to the one before. */
    private int[] othersUp() {
        return liveness.members().stream()
                .map(Member::id)
                .filter(id -> id != peers.self() && liveness.isUp(id))
                .sorted(Comparator.comparing(id -> id < peers.self()))
                .mapToInt(id -> id)
                .toArray();
    }

    private void send(Part part, int server) {
        part.copiesUnderWay++;
        archive.read(List.of(part), results -> {
            ByteWriter out = new ByteWriter(results.getFirst().bytes().length() + 64);
            try {
                part.label.write(out).block(results.getFirst().toArray()).unsigned(name);
            } catch (Scratch.DamagedException lost) {
                return;
            }
            loop.when(peers.call(server, Topic.RESULT_COPY, out.toArray(), TIMEOUT), (twin, failure) -> {
                part.copiesUnderWay--;
                if (failure == null) {
                    copied(part, new ByteReader(twin).unsigned());
                }
            });
        });
    }

    private void receive(ByteReader in) {
        Part part = new Part(Part.Label.read(in), new PackedResults(new HeapBytes(in.block())), in.unsigned());
        Optional<Part> held = archive.at(part.label.tick()).stream()
                .filter(one -> one.label.equals(part.label))
                .findAny();
        if (held.isEmpty()) {
            archive.add(part);
        }
        copied(held.orElse(part), part.twin);
    }

    private void copied(Part part, long twin) {
        part.twin = twin;
        onCopied.run();
    }

    /** A server that is cut off cannot tell who is away. */
    private void repair() {
        int[] others = othersUp();
        if (!liveness.hasMajority() || others.length == 0) {
            return;
        }
        Set<Long> stores = new HashSet<>();
        for (int server : others) {
            liveness.announced(server, STORE).ifPresent(bytes -> stores.add(new ByteReader(bytes).unsigned()));
        }
        long bytes = 0;
        for (Part part : archive.resumable()) {
            if (!stores.contains(part.twin) && part.copiesUnderWay == 0 && bytes < REPAIR_BYTES) {
                bytes += part.results.bytes().length();
                send(part, others[part.label.index() % others.length]);
            }
        }
    }
}
