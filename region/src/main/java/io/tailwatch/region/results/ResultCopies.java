package io.tailwatch.region.results;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.Scratch;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps every part on a second server: the next that is up, in order of id. Whichever of the two outlives the other
 * copies it again, so servers can be restarted one after another. Used on the store's loop.
 */
final class ResultCopies {
    /** Copying again sends about 30 MB a second. A minute of a city's region on five servers is 85 MB. */
    private static final Duration REPAIR_PAUSE = Duration.ofMillis(100);

    private static final int REPAIR_BYTES = 3 << 20;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private static final String STORE = "result store";

    /** What each server last called its store. A new name is an empty store, even if the server was never seen down. */
    private final Map<Integer, ByteBuffer> stores = new HashMap<>();

    private final Loop loop;
    private final Peers peers;
    private final Liveness liveness;
    private final Archive archive;

    ResultCopies(Loop loop, Peers peers, Liveness liveness, Archive archive, Runnable onArrival) {
        this.loop = loop;
        this.peers = peers;
        this.liveness = liveness;
        this.archive = archive;
        peers.serve(Topic.RESULT_COPY, (sender, request) -> {
            ByteReader in = new ByteReader(request);
            Part part = new Part(in.signed(), in.signed(), in.unsignedInt(), Coverage.read(in), PackedResults.read(in));
            part.twin = sender;
            loop.execute(() -> {
                if (archive.at(part.tick).stream().noneMatch(held -> held.id == part.id)) {
                    archive.add(part);
                    onArrival.run();
                }
            });
            return CompletableFuture.completedFuture(new byte[0]);
        });
        loop.execute(() -> liveness.announce(
                STORE,
                new ByteWriter(Long.BYTES).signed(loop.random().nextLong()).toArray()));
        var _ = loop.every(REPAIR_PAUSE, this::repair);
    }

    void send(Part part) {
        List<Integer> up = liveness.members().stream()
                .map(Member::id)
                .filter(id -> id != peers.self() && liveness.isUp(id))
                .toList();
        if (up.isEmpty()) {
            return;
        }
        int twin = up.stream().filter(id -> id > peers.self()).findFirst().orElse(up.getFirst());
        part.twin = twin;
        archive.read(List.of(part), results -> send(part, results.getFirst(), twin));
    }

    private void send(Part part, PackedResults results, int twin) {
        ByteWriter out = new ByteWriter(0).signed(part.id).signed(part.tick).unsigned(part.origin);
        try {
            results.write(part.coverage.write(out));
        } catch (Scratch.DamagedException lost) {
            return;
        }
        loop.when(peers.call(twin, Topic.RESULT_COPY, out.toArray(), TIMEOUT), (_, failure) -> {
            if (failure != null && part.twin == twin) {
                part.twin = Part.NO_TWIN;
            }
        });
    }

    /** A server that has been away may be back with nothing. One that is cut off cannot tell who is away. */
    private void repair() {
        if (!liveness.hasMajority()) {
            return;
        }
        Set<Integer> emptied = emptiedStores();
        long bytes = 0;
        for (Part part : archive.resumable()) {
            part.twin = liveness.isUp(part.twin) && !emptied.contains(part.twin) ? part.twin : Part.NO_TWIN;
            if (part.twin == Part.NO_TWIN && bytes < REPAIR_BYTES) {
                bytes += part.results.records().length();
                send(part);
            }
        }
    }

    private Set<Integer> emptiedStores() {
        Set<Integer> emptied = new HashSet<>();
        for (Member member : liveness.members()) {
            liveness.announced(member.id(), STORE).map(ByteBuffer::wrap).ifPresent(name -> {
                ByteBuffer before = stores.put(member.id(), name);
                if (before != null && !before.equals(name)) {
                    emptied.add(member.id());
                }
            });
        }
        return emptied;
    }
}
