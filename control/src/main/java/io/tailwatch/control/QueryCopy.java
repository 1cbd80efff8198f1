package io.tailwatch.control;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.QueryFile.Life;
import io.tailwatch.control.QueryFile.OfId;
import io.tailwatch.log.lease.Tenure;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Makes the queries of a cluster that follows equal to those of one {@link QueryFile}, in small commands. It sends only
 * what differs, so a copy that was interrupted is simply begun again, on any server.
 */
public final class QueryCopy {
    /** So few that a command holds up no tick. */
    private static final int MOST_ROWS = 1000;

    /** Of the queries' cost in the table. Long names must not make a command outgrow an entry of the log. */
    private static final long MOST_BYTES = 1 << 20;

    private final QueryFileReader file;
    private final QueryFile.Header header;
    private final QueryLimit limit;
    /** Of a file that has only the changed ids: those that it knows. */
    private final LongSet listed = new LongOpenHashSet();

    private @Nullable OfId upcoming;
    private long lastId = -1;
    /** What the table will amount to, as far as the file has been read. */
    private QueryLoad load = QueryLoad.NONE;

    private boolean begun;
    private boolean done;

    QueryCopy(QueryFileReader file, QueryLimit limit) {
        this.file = file;
        this.limit = limit;
        header = file.header();
    }

    /**
     * Completes once this server's view has all of the file, which the caller closes. It fails as the reader does, or
     * with a {@link ChangeException}: {@code TOO_MANY} if the queries do not fit, and {@code OVERTAKEN} if a newer file
     * is being copied, this one begins after what has been copied, or the cluster no longer follows.
     *
     * @param reading may wait for the file
     */
    public static CompletableFuture<Void> run(
            QueryFileReader file, Control control, QueryLimit limit, Executor reading) {
        return new QueryCopy(file, limit).runOn(control, reading);
    }

    /** A standby that has been handed the ticks takes the last few queries whether they fit or not, or nobody would serve. */
    public static QueryLimit roomFor(QueryFile.Header header, String standby, QueryLimit own) {
        Tenure.Limit limit = header.tenure().limit();
        return header.tenure().role() == Tenure.Role.HANDED_OVER
                        && limit != null
                        && limit.successor().equals(standby)
                ? QueryLimit.NONE
                : own;
    }

    private CompletableFuture<Void> runOn(Control control, Executor reading) {
        return CompletableFuture.supplyAsync(() -> next(control.view().state()), reading)
                .thenCompose(control::submit)
                .thenCompose(_ -> done ? CompletableFuture.completedFuture(null) : runOn(control, reading));
    }

    boolean isDone() {
        return done;
    }

    /** @param here shows the command before this one */
    Command.CopyQueries next(ControlState here) {
        var rows = new CopiedRows(new ArrayList<>(), new ArrayList<>());
        List<FeedRow> feeds = new ArrayList<>();
        try {
            if (begun) {
                done = addIds(here, rows) && addFeeds(feeds) && addChanges(rows);
            } else {
                // The first has no rows. After it no older copy can change the table that the file is compared with.
                begun = true;
                load = header.since() == null
                        ? QueryLoad.NONE
                        : here.queries().fixing(header.fixedThrough()).load();
                upcoming = file.nextId().orElse(null);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        List<Row> ofIds = rows.ids().stream().flatMap(id -> id.rows().stream()).toList();
        Restored shown = Restored.shownBy(header.tenure());
        return new Command.CopyQueries(
                header.lineage(),
                header.version(),
                header.since(),
                rows.encode(),
                header.forgotten(),
                header.forgottenThrough(),
                done,
                header.hasRows() ? new Command.CopyQueries.Remembered(RowCodec.encode(ofIds), feeds) : null,
                header.hasRows() || shown.equals(Restored.NEVER) ? header.restored() : shown);
    }

    /** True once there are no more. */
    private boolean addIds(ControlState here, CopiedRows rows) throws IOException {
        long bytes = 0;
        for (int room = MOST_ROWS; room > 0 && bytes < MOST_BYTES; ) {
            OptionalLong held = nextHeld(here);
            OfId theirs = upcoming;
            if (held.isPresent() && (theirs == null || held.getAsLong() < theirs.id())) {
                lastId = held.getAsLong();
                rows.ids().add(new OfId(lastId, List.of(), List.of()));
                room--;
            } else if (theirs == null) {
                return true;
            } else {
                lastId = theirs.id();
                OfId own = here.known(lastId);
                admit(own, theirs, here.rows().bytes());
                if (!own.lives().equals(theirs.lives())
                        || (header.hasRows() && !own.rows().equals(theirs.rows()))) {
                    rows.ids().add(theirs);
                    room -= Math.max(theirs.lives().size(), theirs.rows().size());
                    for (Life life : theirs.lives()) {
                        bytes += QueryLoad.of(life.query()).tableBytes();
                    }
                }
                upcoming = file.nextId().orElse(null);
            }
        }
        return false;
    }

    /** A whole file takes away what it lacks, but one without rows leaves those that were worked out here. */
    private OptionalLong nextHeld(ControlState here) {
        if (header.since() != null) {
            return OptionalLong.empty();
        }
        return header.hasRows() ? here.idAfter(lastId) : here.queries().idAfter(lastId);
    }

    private void admit(OfId own, OfId theirs, long bytesOfRows) {
        if (header.since() != null) {
            listed.add(lastId);
            own.lives().forEach(life -> count(life, -1));
        }
        long before = limit.bytesOf(load);
        theirs.lives().forEach(life -> count(life, 1));
        boolean queriesGrow = !theirs.lives().equals(own.lives()) && limit.bytesOf(load) > before;
        boolean rowsGrow =
                own.lives().isEmpty() && theirs.rows().size() > own.rows().size();
        if ((queriesGrow || rowsGrow) && !limit.holdsCopy(load, bytesOfRows)) {
            throw new ChangeException(
                    ChangeException.Kind.TOO_MANY,
                    ("the memory for queries and their results is full after %d of them: raise -Xmx in"
                                    + " TAILWATCH_JAVA_OPTS, or use more servers")
                            .formatted(load.held() - theirs.lives().size()));
        }
    }

    private boolean addFeeds(List<FeedRow> feeds) throws IOException {
        while (feeds.size() < MOST_ROWS) {
            Optional<FeedRow> row = file.nextFeed();
            if (row.isEmpty()) {
                return true;
            }
            feeds.add(row.get());
        }
        return false;
    }

    private void count(Life life, int sign) {
        load = load.plus(StoredQuery.of(life, 0).load(header.fixedThrough(), sign));
    }

    private boolean addChanges(CopiedRows rows) throws IOException {
        while (rows.ids().size() + rows.changes().size() < MOST_ROWS) {
            Optional<RecentChanges.Change> change = file.nextChange();
            if (change.isEmpty()) {
                file.finish();
                return true;
            }
            rows.changes().add(change.get());
            long key = change.get().key();
            if (header.since() != null && key >= 0 && !listed.contains(key)) {
                // It has ended and been forgotten since.
                rows.ids().add(new OfId(key, List.of(), List.of()));
            }
        }
        return false;
    }
}
