package io.tailwatch.tools.archive;

import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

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
    private final ArchiveFolder folder;
    private Origin origin;

    Following(Archive archive, Contact.Found found, Report report, InstantSource clock) throws IOException {
        contact = new Contact(found, report);
        folder = archive.folderOf(found.log());
        origin = folder.origin();
        renew(found);
        boolean isLater = !folder.equals(archive.first());
        if (isLater) {
            report.say("Cluster %s is kept in %s".formatted(origin.clusterId(), folder.path()));
        }
        ArchiveFolder.Listing files = folder.list();
        long heldThrough = Math.max(files.get(Series.WHOLE_TICKS).lastTick(true).orElse(-1), folder.expiredThrough());
        QueryFollower queries = new QueryFollower(folder, files, heldThrough, contact, report);
        tasks.add(queries::follow);
        writers.add(queries.writer());
        var shared = new Shared(contact, report, clock, queries::hearOf, isLater && origin.firstTick() > 0);
        for (int shard = 0; shard < origin.shards(); shard++) {
            ShardFollower follower = new ShardFollower(folder, files, shard, heldThrough, shared);
            tasks.add(follower::followThePresent);
            tasks.add(follower::fillHoles);
            writers.addAll(follower.writers());
        }
    }

    Origin origin() {
        return origin;
    }

    void renew(Contact.Found found) throws IOException {
        Origin newer = origin.updatedBy(found.log());
        if (!newer.equals(origin)) {
            folder.write(newer);
            origin = newer;
        }
        contact.renew(found);
    }
}
