package io.tailwatch.gateway.streams;

import io.tailwatch.model.wire.PackedEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Packs, names and encodes a batch's loads within the {@link EncodingRoom}. No order can know how long the names are. So a group that
 * proves larger than its grant, and cannot have more, drops what it has made and waits again, in parts if need be. On the loop.
 */
final class EventMaker {
    /** What it works for. */
    interface Batch {
        /** On a worker. */
        EventDraft draft(Load load, Order.Line line);

        /** On a worker. */
        long namesUntilMillis();

        /** Each load comes to this or to {@link #refuse}, once. Those whose streams have ended get no events. */
        void deliver(List<Load> loads, List<EncodedEvents> events);

        /** Its first event would never fit. */
        void refuse(Load load);
    }

    /** An event is held packed, in the encoder's buffer, and as it is written. */
    private static final int COPIES = 3;

    private final Streams.Parts parts;
    private final EncodingRoom room;
    private final long mostBytes;
    private final NameLookups names;
    private final Executor workers;
    private final boolean lost;
    private final Batch batch;

    EventMaker(
            Streams.Parts parts,
            EncodingRoom room,
            long mostEventBytes,
            NameLookups names,
            Executor workers,
            boolean lost,
            Batch batch) {
        this.parts = parts;
        this.room = room;
        mostBytes = COPIES * mostEventBytes;
        this.names = names;
        this.workers = workers;
        this.lost = lost;
        this.batch = batch;
    }

    /** A worker gets about one write's weight at a time, so that a tick's encoding uses every core. A large load goes alone. */
    void make(List<Load> loads) {
        int nameLength = names.cache().meanLength();
        List<Load> group = new ArrayList<>();
        long weight = 0;
        long bytes = 0;
        for (Load load : loads) {
            long more = COPIES * load.bytes(lost, nameLength);
            if (!group.isEmpty() && (weight >= Order.WRITE_WEIGHT || bytes + more > room.smallBytes() / 2)) {
                await(group, bytes, false);
                group = new ArrayList<>();
                weight = 0;
                bytes = 0;
            }
            group.add(load);
            weight += load.weight();
            bytes += more;
        }
        if (!group.isEmpty()) {
            await(group, bytes, false);
        }
        room.review();
    }

    private void await(List<Load> group, long bytes, boolean hadTurn) {
        // Only the event itself can show that it is too large.
        room.await(Math.min(bytes, mostBytes), hadTurn, grant -> {
            var attempt = new Attempt(group, grant);
            if (group.stream().anyMatch(Load::isWanted)) {
                workers.execute(attempt::name);
            } else {
                attempt.end(() -> batch.deliver(group, List.of()));
            }
        });
    }

    private void retry(List<Load> group, long bytes) {
        Load first = group.getFirst();
        if (group.size() > 1 && bytes > room.smallBytes()) {
            await(group.subList(group.size() / 2, group.size()), bytes / 2, true);
            await(group.subList(0, group.size() / 2), bytes / 2, true);
        } else if (first.lines().size() > 1 && bytes > Math.min(room.mostBytes(), mostBytes)) {
            await(List.of(first.firstHalf()), bytes / 2, true);
        } else if (bytes > mostBytes && group.size() == 1) {
            batch.refuse(first);
        } else {
            await(group, bytes, true);
        }
    }

    /** On workers. Its drafts and events are those of each load's lines in turn. */
    private final class Attempt {
        private final List<Load> group;
        private final EncodingRoom.Grant grant;
        private final List<EventDraft> drafts = new ArrayList<>();
        private long plainBytes;
        private boolean hasGivenUp;

        Attempt(List<Load> group, EncodingRoom.Grant grant) {
            this.group = group;
            this.grant = grant;
        }

        void name() {
            for (Load load : group) {
                load.lines().forEach(line -> drafts.add(batch.draft(load, line)));
                plainBytes += load.bytes(lost, 0);
            }
            names.fill(
                    drafts,
                    batch.namesUntilMillis(),
                    workers,
                    answers -> hasRoomFor(COPIES * plainBytes + answers),
                    this::finish);
        }

        private void finish() {
            long nameBytes = 0;
            for (EventDraft draft : drafts) {
                nameBytes += draft.nameBytes();
            }
            if (!hasRoomFor(COPIES * (plainBytes + nameBytes))) {
                return;
            }
            List<PackedEvent> events = drafts.stream().map(EventDraft::finish).toList();
            drafts.clear();
            List<EncodedEvents> encoded = new ArrayList<>(group.size());
            long bytes = 0;
            int from = 0;
            for (Load load : group) {
                List<PackedEvent> own = events.subList(from, from + load.lines().size());
                from += own.size();
                encoded.add(new EncodedEvents(
                        List.copyOf(own), load.share().streams(), load.parcel().sent, load.isEarly()));
                bytes += encoded.getLast().reserve(load.bytes(lost, 0));
            }
            if (hasRoomFor(bytes)) {
                encode(encoded);
            }
        }

        private void encode(List<EncodedEvents> encoded) {
            for (int i = 0; i < encoded.size(); i++) {
                encoded.get(i).at(parts.liveness().nowMillis(), 0);
                if (group.get(i).isEarly()) {
                    group.get(i).parcel().sent = encoded.get(i).tally();
                }
            }
            end(() -> batch.deliver(group, encoded));
        }

        private boolean hasRoomFor(long bytes) {
            if (!hasGivenUp && (bytes > mostBytes || !grant.growTo(bytes))) {
                hasGivenUp = true;
                end(() -> retry(group, bytes));
            }
            return !hasGivenUp;
        }

        void end(Runnable next) {
            parts.loop().execute(() -> {
                next.run();
                grant.release();
                room.review();
            });
        }
    }
}
