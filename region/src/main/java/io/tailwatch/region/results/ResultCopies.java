package io.tailwatch.region.results;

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
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Keeps every part on a second server: the next that is up, in order of id. Whichever of the two outlives the other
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

    void copyNew(Part part) {
        if (liveness.members().size() == 1) {
            copied(part, name);
        }
        copyUntilHeld(part, 0);
    }

    private void copyUntilHeld(Part part, int tried) {
        if (!part.wasCopied() && tried < MOST_TRIED) {
            othersUp().skip(tried).findFirst().ifPresent(server -> send(part, server));
            loop.after(OVERDUE, () -> copyUntilHeld(part, tried + 1));
        }
    }

    /** In order of id, from the next round to the one before. */
    private IntStream othersUp() {
        int[] up = liveness.members().stream()
                .mapToInt(Member::id)
                .filter(liveness::isUp)
                .toArray();
        return IntStream.concat(
                IntStream.of(up).filter(id -> id > peers.self()),
                IntStream.of(up).filter(id -> id < peers.self()));
    }

    private void send(Part part, int server) {
        part.copiesUnderWay++;
        archive.read(List.of(part), results -> {
            ByteWriter out = new ByteWriter(results.getFirst().bytes().length() + 64);
            out.signed(part.id).signed(part.tick).unsigned(part.origin);
            try {
                part.coverage.write(out).block(results.getFirst().toArray()).unsigned(name);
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
        Part part = new Part(
                in.signed(),
                in.signed(),
                in.unsignedInt(),
                Coverage.read(in),
                new PackedResults(new HeapBytes(in.block())));
        Optional<Part> held =
                archive.at(part.tick).stream().filter(one -> one.id == part.id).findAny();
        if (held.isEmpty()) {
            archive.add(part);
        }
        copied(held.orElse(part), in.unsigned());
    }

    private void copied(Part part, long twin) {
        part.twin = twin;
        onCopied.run();
    }

    /** A server that is cut off cannot tell who is away. */
    private void repair() {
        int[] others = othersUp().toArray();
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
                send(part, others[0]);
            }
        }
    }
}
