package io.tailwatch.tools.backup;

import io.tailwatch.control.QueryFile;
import io.tailwatch.control.QueryFile.Header;
import io.tailwatch.control.QueryFile.Life;
import io.tailwatch.control.QueryFileReader;
import io.tailwatch.control.QueryFileWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * What a backup that has been written holds.
 *
 * @param standing the queries that stand or are yet to start
 * @param ended those that ended so lately that their streams could still be resumed
 */
public record Backup(Header header, long standing, long ended) {
    /** Checks all of a file as it writes it. */
    public static Backup write(QueryFileReader in, OutputStream out) throws IOException {
        return write(in, in.header().settings(), Retiming.NONE, out);
    }

    /** Recent changes are left out, since a restored cluster turns away every version from before it. */
    static Backup write(QueryFileReader in, QueryFile.Settings settings, Retiming ticks, OutputStream out)
            throws IOException {
        Header was = in.header();
        var header = new Header(
                was.format() == QueryFile.FORMAT ? QueryFile.FORMAT : QueryFile.BACKUP_FORMAT_WITHOUT_ROWS,
                was.cluster(),
                was.lineage(),
                was.takenAtMs(),
                was.version(),
                was.lead(),
                ticks.past(was.fixedThrough()),
                was.version(),
                ticks.past(was.forgottenThrough()),
                was.since(),
                was.tenure(),
                was.graph(),
                settings,
                was.restored());
        var writer = new QueryFileWriter(out, header);
        long all = 0;
        long standing = 0;
        for (var id = in.nextId(); id.isPresent(); id = in.nextId()) {
            List<Life> lives = ticks.of(id.get().lives());
            writer.write(new QueryFile.OfId(id.get().id(), lives, id.get().rows()));
            for (Life life : lives) {
                all++;
                standing += !life.deleted() && life.lastTick() > header.fixedThrough() ? 1 : 0;
            }
        }
        for (var feed = in.nextFeed(); feed.isPresent(); feed = in.nextFeed()) {
            writer.write(feed.get());
        }
        in.finish();
        writer.finish();
        return new Backup(header, standing, all - standing);
    }

    public String describe(Instant now) {
        Instant taken = Instant.ofEpochMilli(header.takenAtMs());
        Duration age = Duration.between(taken, now);
        return "%d standing %s of cluster %s, as of %s (%s)"
                .formatted(
                        standing,
                        standing == 1 ? "query" : "queries",
                        header.cluster(),
                        taken.truncatedTo(ChronoUnit.SECONDS),
                        age.toSeconds() < -1
                                ? "ahead of this clock by " + inWords(age.abs())
                                : inWords(age.abs()) + " old");
    }

    private static String inWords(Duration time) {
        if (time.toMinutes() < 2) {
            return time.toSeconds() + " s";
        }
        if (time.toHours() < 2) {
            return time.toMinutes() + " minutes";
        }
        return time.toDays() < 2 ? time.toHours() + " hours" : time.toDays() + " days";
    }
}
