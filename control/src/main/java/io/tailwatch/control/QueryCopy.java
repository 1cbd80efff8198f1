package io.tailwatch.control;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.QueryFile.Life;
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

/**
 * Makes the queries of a cluster that follows equal to those of one {@link QueryFile}, in small commands. It sends only
 * what differs, so a copy that was interrupted is simply begun again, on any server.
 */
public final class QueryCopy {
    /** So few that a command holds up no tick. */
    private static final int MOST_ROWS = 1000;

    private final QueryFileReader file;
    private final QueryFile.Header header;
    private final QueryLimit limit;
    /** Of a file that has only the changed ids: those that have lives in it. */
    private final LongSet listed = new LongOpenHashSet();

    private List<Life> upcoming = List.of();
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
        try {
            if (begun) {
                done = addLives(here.queries(), rows) && addChanges(rows);
            } else {
                // The first has no rows. After it no older copy can change the table that the file is compared with.
                begun = true;
                load = header.since() == null
                        ? QueryLoad.NONE
                        : here.queries().fixing(header.fixedThrough()).load();
                upcoming = file.nextLives();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Command.CopyQueries(
                header.lineage(),
                header.version(),
                header.since(),
                rows.encode(),
                header.forgotten(),
                header.forgottenThrough(),
                done);
    }

    /** True once there are no more. */
    private boolean addLives(QueryTable table, CopiedRows rows) throws IOException {
        for (int room = MOST_ROWS; room > 0; ) {
            OptionalLong held = header.since() == null ? table.idAfter(lastId) : OptionalLong.empty();
            if (held.isPresent() && (upcoming.isEmpty() || held.getAsLong() < upcomingId())) {
                lastId = held.getAsLong();
                rows.ids().add(new CopiedRows.OfId(lastId, List.of()));
                room--;
            } else if (upcoming.isEmpty()) {
                return true;
            } else {
                lastId = upcomingId();
                List<Life> before =
                        table.lives(lastId).stream().map(StoredQuery::life).toList();
                admit(before);
                if (!before.equals(upcoming)) {
                    rows.ids().add(new CopiedRows.OfId(lastId, upcoming));
                    room -= upcoming.size();
                }
                upcoming = file.nextLives();
            }
        }
        return false;
    }

    private long upcomingId() {
        return upcoming.getFirst().query().id();
    }

    private void admit(List<Life> replaced) {
        if (header.since() != null) {
            listed.add(lastId);
            replaced.forEach(life -> count(life, -1));
        }
        long before = limit.bytesOf(load);
        upcoming.forEach(life -> count(life, 1));
        if (limit.bytesOf(load) > limit.maxBytes() && !upcoming.equals(replaced) && limit.bytesOf(load) > before) {
            throw new ChangeException(
                    ChangeException.Kind.TOO_MANY,
                    ("the memory for queries and their results is full after %d of them: raise -Xmx in"
                                    + " TAILWATCH_JAVA_OPTS, or use more servers")
                            .formatted(load.held() - 1));
        }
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
                rows.ids().add(new CopiedRows.OfId(key, List.of()));
            }
        }
        return false;
    }
}
