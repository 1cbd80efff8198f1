package io.tailwatch.tools.archive;

import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Keeps one cluster's tenure in its folder. Its queries and each of its shards go at their own pace. */
final class Following {
    interface Task {
        void run() throws IOException, InterruptedException;
    }

    /**
     * What its shards have in common.
     *
     * @param succeedsAnother whether the archive has an earlier cluster's ticks, and so misses any that it lacks of this one
     */
    record Shared(Contact contact, Report report, InstantSource clock, LongConsumer onTick, boolean succeedsAnother) {}

    final Contact contact;
    final List<Task> tasks = new ArrayList<>();
    final List<SeriesWriter> writers = new ArrayList<>();
    final ArchiveFolder folder;
    private final List<ShardFollower> shards = new ArrayList<>();
    private final AtomicInteger endedTasks = new AtomicInteger();

    Following(Archive archive, ClusterDiscovery.Sighting seen, Report report, InstantSource clock) throws IOException {
        folder = archive.folderOf(seen.log());
        note(seen);
        contact = new Contact(seen, report);
        ArchiveOrigin origin = folder.origin();
        boolean isLater = !folder.equals(archive.first());
        if (isLater) {
            report.say("Cluster %s is kept in %s".formatted(origin.clusterId(), folder.path()));
        }
        ArchiveFolder.Listing files = folder.list();
        long heldThrough = folder.heldThrough(files);
        QueryFollower queries = new QueryFollower(folder, files, heldThrough, contact, report);
        tasks.add(queries::follow);
        writers.add(queries.writer());
        AtomicLong newest = new AtomicLong(-1);
        LongConsumer onTick = tick -> {
            if (newest.getAndAccumulate(tick, Math::max) < tick) {
                report.advancedTo(tick, through());
            }
            queries.hearOf(tick);
        };
        var shared = new Shared(contact, report, clock, onTick, isLater && origin.firstTick() > 0);
        for (int shard = 0; shard < origin.shards(); shard++) {
            ShardFollower follower = new ShardFollower(folder, files, shard, heldThrough, shared);
            shards.add(follower);
            tasks.add(follower::followThePresent);
            tasks.add(follower::fillHoles);
            writers.addAll(follower.writers());
        }
    }

    /** The last tick of the shard that is furthest behind. */
    private long through() {
        return shards.stream().mapToLong(ShardFollower::next).min().orElseThrow() - 1;
    }

    void run(Task task) throws IOException, InterruptedException {
        task.run();
        endedTasks.incrementAndGet();
    }

    /** Whether its cluster has handed over, and has given all that it will. */
    boolean isDone() {
        return endedTasks.get() == tasks.size();
    }

    void renew(ClusterDiscovery.Sighting seen) throws IOException {
        note(seen);
        contact.renew(seen);
    }

    private void note(ClusterDiscovery.Sighting seen) throws IOException {
        ArchiveOrigin origin = folder.origin();
        ArchiveOrigin newer = origin.updatedBy(seen.log());
        if (!origin.isClosed() || origin.handover() == null) {
            newer = newer.at(Stream.concat(Stream.of(seen.server()), seen.log().servers().stream())
                    .distinct()
                    .sorted()
                    .toList());
        }
        if (!newer.equals(origin)) {
            folder.write(newer);
        }
    }
}
