package io.tailwatch.control;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.ClusterConfig;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * What the control log adds up to. Immutable: a {@link Transition} gives the next one, which shares nearly all of it.
 *
 * @param version rises with every command: by one, or by a {@link Command.Leap}
 * @param lead how far wrong clocks have put the versions ahead of the time
 * @param endedKeptTicks see {@link Command.KeepEnded}
 * @param rules see {@link Command.KeepEnded}
 * @param recentlyFixed wall clock: the last few values of {@link ClusterState#fixedThrough}, oldest first
 */
record ControlState(
        boolean manual,
        long version,
        long lead,
        ClusterState clusterState,
        int endedKeptTicks,
        int rules,
        List<Long> recentlyFixed,
        RecentChanges changes,
        QueryTable queries,
        Rows rows,
        CopyProgress copied) {
    private static final int FORMAT = 11;

    private static final int FIRST_WITH_RULES = 11;

    private static final int FIRST_WITH_ROWS = 10;

    private static final int FIRST_WITH_COPIES = 8;

    private static final int FIRST_WITH_LEAD = 7;

    private static final int FIRST_WITH_ADDED_VERSIONS = 6;

    /** It has no recent changes. */
    private static final int OLDEST_FORMAT = 2;

    static ControlState founding(ClusterConfig config) {
        return new ControlState(
                config.schedule().manual(),
                0,
                0,
                ClusterState.founding(config),
                0,
                0,
                List.of(),
                RecentChanges.NONE,
                QueryTable.EMPTY,
                Rows.NOT_KEPT,
                CopyProgress.NONE);
    }

    ControlState with(ClusterState changed) {
        return new ControlState(
                manual, version, lead, changed, endedKeptTicks, rules, recentlyFixed, changes, queries, rows, copied);
    }

    /** The next id that has a query or a stored row. */
    OptionalLong idAfter(long id) {
        return LongStream.concat(queries.idAfter(id).stream(), rows.ids().idAfter(id).stream())
                .min();
    }

    QueryFile.OfId known(long id) {
        return new QueryFile.OfId(
                id,
                queries.lives(id).stream().map(StoredQuery::life).toList(),
                rows.ids().of(id));
    }

    QueryLoad load() {
        return queries.load().plusBytes(rows.bytes());
    }

    byte[] snapshot() {
        return snapshotAfter(UnaryOperator.identity());
    }

    /** In one array with a header, since it may be too large to copy. */
    byte[] snapshotAfter(UnaryOperator<ByteWriter> header) {
        long expectedBytes = 4096 + 32 * load().held() + load().extraBytes() / 3 + 10L * changes.size();
        ByteWriter out = header.apply(new ByteWriter(Math.toIntExact(expectedBytes)))
                .unsigned(FORMAT)
                .unsigned(rules)
                .unsigned(copied.hasRows() ? 1 : 0)
                .signed(copied.begun())
                .signed(copied.whole())
                .text(copied.lineage())
                .unsigned(lead)
                .unsigned(version)
                .block(Json.write(clusterState))
                .unsigned(endedKeptTicks);
        out.unsigned(recentlyFixed.size());
        recentlyFixed.forEach(out::signed);
        changes.write(out);
        rows.write(out);
        queries.write(out);
        return out.toArray();
    }

    static ControlState restore(byte[] snapshot, boolean manual) {
        return read(new ByteReader(snapshot), manual);
    }

    static ControlState read(ByteReader in, boolean manual) {
        long format = in.unsigned();
        if (format < OLDEST_FORMAT || format > FORMAT) {
            throw new BadInputException("the control state has format %d; this release reads %d to %d"
                    .formatted(format, OLDEST_FORMAT, FORMAT));
        }
        int rules = format >= FIRST_WITH_RULES ? in.unsignedInt() : 0;
        boolean hasCopiedRows = format >= FIRST_WITH_RULES && in.unsigned() == 1;
        CopyProgress copied = format >= FIRST_WITH_COPIES
                ? new CopyProgress(in.signed(), in.signed(), in.text(), hasCopiedRows)
                : CopyProgress.NONE;
        long lead = format >= FIRST_WITH_LEAD ? in.unsigned() : 0;
        long version = in.unsigned();
        ClusterState clusterState = Json.read(in.block(), ClusterState.class);
        int endedKeptTicks = format >= FIRST_WITH_ADDED_VERSIONS ? in.unsignedInt() : 0;
        List<Long> recentlyFixed =
                LongStream.range(0, in.unsignedInt()).mapToObj(_ -> in.signed()).toList();
        RecentChanges changes = format > OLDEST_FORMAT ? RecentChanges.read(in) : RecentChanges.NONE;
        Rows rows = format >= FIRST_WITH_ROWS ? Rows.read(in, format >= FIRST_WITH_RULES) : Rows.NOT_KEPT;
        QueryTable queries = format > OLDEST_FORMAT
                ? QueryTable.read(in, clusterState.fixedThrough(), format >= FIRST_WITH_ADDED_VERSIONS)
                : QueryTable.readFormat2(in, clusterState.fixedThrough());
        return new ControlState(
                manual,
                version,
                lead,
                clusterState,
                endedKeptTicks,
                rules,
                recentlyFixed,
                changes,
                queries,
                rows,
                copied);
    }
}
