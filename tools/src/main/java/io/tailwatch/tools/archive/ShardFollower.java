package io.tailwatch.tools.archive;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.ShardStream;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.ShardTick.Mark;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.tools.archive.TickRanges.Run;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/** Keeps one shard's ticks as they come. One thread follows the present, and another asks again for what was away. */
final class ShardFollower {
    /** Rounds between two requests for the parts of a hole, which cost the servers a replay. Another replica may have come back. */
    private static final int ROUNDS_AFTER_PARTS = 30;

    private static final int ROUNDS_AFTER_NONE = 5;

    private final ArchiveFolder folder;
    private final int shard;
    private final Contact contact;
    private final Report report;
    private final SeenStops stops;
    private final LongConsumer onTick;
    private final Awaited awaited;
    private final PositionWriter present;
    private final PositionWriter holes;

    /** Earlier ticks are copies. Any that are missed are reported with their owner's history. */
    private final long ownFrom;

    /** The first tick that is not written, awaited or missed. */
    private volatile long next;

    /** A new archive misses nothing by starting late. */
    private boolean hasBegun;

    private volatile boolean hasEnded;

    ShardFollower(
            ArchiveFolder folder, ArchiveFolder.Listing files, int shard, long heldThrough, Following.Shared shared)
            throws IOException {
        this.folder = folder;
        this.shard = shard;
        contact = shared.contact();
        report = shared.report();
        stops = new SeenStops(shard, shared.clock());
        onTick = shared.onTick();
        Series series = files.get(Series.ofShard(shard));
        awaited = new Awaited(folder, shard, series, contact.latest().log().oldestTick());
        present = new PositionWriter(folder, shard);
        holes = new PositionWriter(folder, shard);
        long last = Math.max(series.lastTick(true).orElse(-1), heldThrough);
        last = awaited.runs().stream().mapToLong(Run::last).reduce(last, Math::max);
        ArchiveOrigin origin = folder.origin();
        next = Math.max(last + 1, origin.wholeFrom());
        ownFrom = origin.firstTick();
        hasBegun = last >= 0 || shared.succeedsAnother();
    }

    long next() {
        return next;
    }

    List<SeriesWriter> writers() {
        return List.of(present.files, holes.files);
    }

    /** Until the cluster has handed over. */
    void followThePresent() throws IOException, InterruptedException {
        contact.persistIn("shard " + shard, () -> next, found -> {
            // An election is soon over, and a hole costs two more files.
            for (long askedAgainFor = -1; !read(found, askedAgainFor == next); ) {
                askedAgainFor = next;
            }
        });
        hasEnded = true;
    }

    /** False if it has stopped where ticks were away, although later ones are not. */
    private boolean read(Contact.Found found, boolean isAskingAgain) throws IOException, InterruptedException {
        long askedAgainFor = isAskingAgain ? next : -1;
        long goneThrough = -1;
        long awayThrough = -1;
        try (ShardStream stream = found.reader().open(found.log(), shard, next, Query.FOREVER)) {
            while (true) {
                long first = stream.nextTick();
                stops.asking(found.log(), first);
                Optional<ShardTick> tick = stream.next();
                Mark mark = tick.map(ShardTick::mark).orElse(Mark.WHOLE);
                if (mark != Mark.GONE && goneThrough >= next) {
                    miss(new Run(next, goneThrough));
                    next = goneThrough + 1;
                }
                if (mark != Mark.AWAY && awayThrough >= next) {
                    if (askedAgainFor != next) {
                        return false;
                    }
                    await(found.log(), awayThrough);
                }
                if (tick.isEmpty()) {
                    return true;
                }
                stops.told(first, tick.get());
                switch (mark) {
                    case GONE -> goneThrough = tick.get().tick();
                    case AWAY, PART -> awayThrough = tick.get().tick();
                    case WHOLE, LEAPT -> {
                        write(found, present, tick.get());
                        hasBegun = true;
                        next = tick.get().tick() + 1;
                    }
                }
            }
        }
    }

    private void await(LogDescription log, long awayThrough) throws IOException {
        Run hole = new Run(hasBegun ? next : Math.clamp(log.oldestTick(), next, awayThrough), awayThrough);
        // The next run goes on after the hole, so the ticks before it must outlast a power cut.
        present.files.close();
        awaited.add(hole);
        report.say("Shard %d is away for %s. The archive goes on, and asks again".formatted(shard, hole));
        hasBegun = true;
        next = awayThrough + 1;
    }

    private void miss(Run ticks) {
        if (hasBegun && ticks.last() >= ownFrom) {
            report.missed(missed(new Run(Math.max(ownFrom, ticks.first()), ticks.last())));
        }
    }

    private void write(Contact.Found found, PositionWriter writer, ShardTick tick)
            throws IOException, InterruptedException {
        PositionBatch all = PositionBatch.join(tick.tick(), tick.batches());
        boolean isSuspect = tick.mark() == Mark.LEAPT && !stops.explain(found, tick.tick());
        long bytes = writer.append(isSuspect ? ArchiveFrame.LEAPT : ArchiveFrame.POSITIONS, all);
        report.wrote(found.log().window(), tick.tick(), all.size(), bytes);
        onTick.accept(tick.tick());
    }

    /** Until the cluster has handed over, and none is left. */
    void fillHoles() throws IOException, InterruptedException {
        for (int roundsToParts = 0;
                !hasEnded || !awaited.runs().isEmpty();
                roundsToParts = Math.max(0, roundsToParts - 1)) {
            contact.awaitRenewal();
            List<Run> runs = awaited.runs();
            boolean takesParts = roundsToParts == 0 && !runs.isEmpty();
            roundsToParts = takesParts ? ROUNDS_AFTER_NONE : roundsToParts;
            try {
                for (Run hole : runs) {
                    roundsToParts = fill(contact.latest(), hole, takesParts) ? ROUNDS_AFTER_PARTS : roundsToParts;
                }
            } catch (ClientException _) {
                // They stay awaited. The thread of the present reports lasting trouble.
            }
        }
    }

    /** Says whether it was given any part. */
    private boolean fill(Contact.Found found, Run hole, boolean takesParts) throws IOException, InterruptedException {
        TickRanges got = new TickRanges();
        TickRanges gone = new TickRanges();
        TickRanges newParts = new TickRanges();
        boolean hasParts = false;
        try (ShardStream stream = found.reader().open(found.log(), shard, hole.first(), hole.last())) {
            if (takesParts) {
                stream.takeParts();
            }
            for (long first = hole.first(); first <= hole.last(); first = stream.nextTick()) {
                Optional<ShardTick> tick = stream.next();
                if (tick.isEmpty()) {
                    gone.add(first, hole.last());
                    break;
                } else if (tick.get().mark().isWhole()) {
                    write(found, holes, tick.get());
                    got.add(first, first);
                } else if (tick.get().mark() == Mark.GONE) {
                    gone.add(first, tick.get().tick());
                } else if (tick.get().mark() == Mark.PART) {
                    hasParts = true;
                    if (Parts.keep(
                            folder, shard, PositionBatch.join(first, tick.get().batches()))) {
                        newParts.add(first, first);
                    }
                }
            }
        } finally {
            holes.files.close();
            if (!got.isEmpty() || !gone.isEmpty()) {
                awaited.remove(new TickRanges().addAll(got).addAll(gone));
            }
            got.runs().forEach(run -> report.say("Got %s of shard %d, which had been away".formatted(run, shard)));
            gone.within(ownFrom, hole.last()).runs().forEach(run -> report.missed(missed(run)));
            newParts.runs()
                    .forEach(run -> report.say(
                            "Kept what is left of %s of shard %d, which may be only a part".formatted(run, shard)));
        }
        return hasParts;
    }

    private String missed(Run ticks) {
        return "Missed %s of shard %d, which had left the cluster's log".formatted(ticks, shard);
    }
}
