package io.tailwatch.log.read;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.Slice;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.replica.ShardMachine;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.VehicleNamesCodec;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.handoff.PathServer;
import io.tailwatch.paths.handoff.PathServer.Purpose;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Something that any replica of the tick's generation can answer once it has sealed the tick. */
public record PathQuestion(int shard, long tick, Kind kind, byte[] request) {
    private static final Kind[] KINDS = Kind.values();

    /** The first byte of the positions of a tick that was leapt over. */
    private static final int LEAPT = 2;

    /** Ordinals are part of the wire format. */
    public enum Kind {
        PATHS,
        FIRST_NOT_SILENT,
        POSITIONS,
        CENSUS,
        NEWEST_POSITIONS,
        TRAILS,
        KEYS,
        NAMES
    }

    public static PathQuestion firstNotSilent(int shard, long from, long closed) {
        byte[] request = new ByteWriter(0).unsigned(from).toArray();
        return new PathQuestion(shard, closed, Kind.FIRST_NOT_SILENT, request);
    }

    /** The answer to {@link #firstNotSilent}. */
    public static long tickIn(byte[] body) {
        return new ByteReader(body, 1).unsigned();
    }

    public static PathQuestion positions(int shard, long tick) {
        return positions(shard, tick, Kind.POSITIONS, PositionLog.WITHOUT_NAMES, Slice.ALL);
    }

    /** See {@link PositionLog#readTick}. */
    public static PathQuestion positions(int shard, long tick, Kind kind, long namedSince, Slice slice) {
        var request =
                new ByteWriter(16).unsigned(namedSince).unsigned(slice.index()).unsigned(slice.of());
        return new PathQuestion(shard, tick, kind, request.toArray());
    }

    /** Cancelling the decoded answer ends the read. */
    public <T> CompletableFuture<T> ask(
            Function<PathQuestion, CompletableFuture<byte[]>> start, Function<byte[], T> decode, Platform platform) {
        CompletableFuture<byte[]> read = start.apply(this);
        CompletableFuture<T> decoded = read.thenApplyAsync(decode, platform.workers(priority()));
        Futures.when(decoded, (_, _) -> read.cancel(false));
        return decoded;
    }

    public static PathQuestion names(int shard, long tick, long[] vehicles) {
        var out = new ByteWriter(9 * vehicles.length + 4).unsigned(vehicles.length);
        for (long vehicle : vehicles) {
            out.unsigned(vehicle);
        }
        return new PathQuestion(shard, tick, Kind.NAMES, out.toArray());
    }

    /** The answer to {@link #names}, from a generation that starts at that tick. */
    public PositionLog.HeldNames namesIn(byte[] body, long generationStart) {
        var in = new ByteReader(body, 1);
        long fromTick = Math.max(in.unsigned(), generationStart);
        long[] through = new long[in.unsignedInt()];
        Arrays.setAll(through, _ -> tick + in.unsigned());
        return new PositionLog.HeldNames(VehicleNamesCodec.read(in), fromTick, through);
    }

    private byte[] namesFrom(PositionTable table) {
        var in = new ByteReader(request);
        long[] vehicles = new long[in.unsignedInt()];
        Arrays.setAll(vehicles, _ -> in.id());
        PositionTable.Holders held = table.holders(tick, vehicles);
        var out = new ByteWriter(held.names().bytes() + 4 * vehicles.length + 16)
                .unsigned(1)
                .unsigned(held.fromTick())
                .unsigned(vehicles.length);
        for (long through : held.throughTicks()) {
            out.unsigned(through - tick);
        }
        return VehicleNamesCodec.write(held.names(), out).toArray();
    }

    private long namedSince() {
        return new ByteReader(request).unsigned();
    }

    private boolean needsNames() {
        return kind == Kind.NAMES || (isExport() && namedSince() != PositionLog.WITHOUT_NAMES);
    }

    static PathQuestion keys(int shard, Window window, long epoch) {
        byte[] request = new ByteWriter(0).signed(epoch).toArray();
        return new PathQuestion(shard, window.lastKeyTick(epoch), Kind.KEYS, request);
    }

    boolean isFor(Purpose purpose) {
        return kind == Kind.PATHS && PathServer.purposeOf(request) == purpose;
    }

    boolean isForARegion() {
        return kind == Kind.PATHS || kind == Kind.TRAILS;
    }

    boolean isExport() {
        return kind == Kind.POSITIONS || kind == Kind.NEWEST_POSITIONS;
    }

    /** The answer to an export. */
    public static PositionLog.TickPositions positionsIn(byte[] body) {
        return joined(PackedPositions.readAll(new ByteReader(body, 1)), body[0] == LEAPT);
    }

    static PositionLog.TickPositions joined(List<PackedPositions> batches, boolean leapt) {
        int count = PackedPositions.countOf(batches);
        var all = new PositionLog.TickPositions(
                new long[count],
                new long[count],
                leapt,
                PackedPositions.namesOf(batches),
                PackedPositions.stampsOf(batches));
        PackedPositions.unpackAll(batches, all.vehicles(), all.points());
        return all;
    }

    /** What no result waits for yields to what does. */
    public Priority priority() {
        return kind == Kind.POSITIONS || kind == Kind.KEYS || isFor(Purpose.FETCH)
                ? Priority.BACKGROUND
                : Priority.LIVE;
    }

    /** After the group that is asked. */
    static PathQuestion read(int group, ByteReader in) {
        return new PathQuestion(Groups.shardOf(group), in.signed(), KINDS[in.unsignedInt()], in.block());
    }

    byte[] writeFor(int group) {
        return writeFor(group, false);
    }

    /** A hedge is asked beside a replica that is only slow. It says so after the question. */
    @SuppressWarnings("EnumOrdinal")
    byte[] writeFor(int group, boolean isHedge) {
        return new ByteWriter(request.length + 16)
                .unsigned(group)
                .signed(tick)
                .unsigned(kind.ordinal())
                .block(request)
                .unsigned(isHedge ? 1 : 0)
                .toArray();
    }

    public PathAnswer answerFrom(ShardMachine machine) {
        return answerFrom(machine, asked -> machine.paths().answer(asked));
    }

    /** A replica that closes drops its ticks, which says nothing of the others'. */
    private PathAnswer answerFrom(ShardMachine machine, UnaryOperator<byte[]> paths) {
        if ((kind == Kind.KEYS && !machine.paths().keysCheaply(new ByteReader(request).signed()))
                || (needsNames() && machine.isReplaying())) {
            return PathAnswer.of(PathAnswer.Kind.ELSEWHERE);
        }
        PathAnswer answer;
        try {
            answer = isExport() && tick < machine.exportedFrom()
                    ? PathAnswer.expired(
                            "ticks before " + machine.exportedFrom() + " have expired", machine.exportedFrom())
                    : new PathAnswer(PathAnswer.Kind.BODY, body(machine, paths));
        } catch (PositionTable.ExpiredException e) {
            answer = PathAnswer.expired(
                    String.valueOf(e.getMessage()), machine.table().retainedFrom());
        } catch (RuntimeException e) {
            if (machine.damage().isEmpty()) {
                throw e;
            }
            answer = PathAnswer.of(PathAnswer.Kind.ELSEWHERE);
        }
        return machine.isClosed() ? PathAnswer.of(PathAnswer.Kind.ELSEWHERE) : answer;
    }

    /** Does the work that these questions share, and gives what answers each. */
    static Function<PathQuestion, PathAnswer> together(List<PathQuestion> questions, ShardMachine machine) {
        List<PathQuestion> forPaths = questions.stream()
                .filter(question -> question.kind == Kind.PATHS)
                .toList();
        if (forPaths.isEmpty()) {
            return question -> question.answerFrom(machine);
        }
        UnaryOperator<byte[]> paths = expect(forPaths, machine);
        return question -> question.answerFrom(machine, paths);
    }

    /** It only saves time. An answer that needs the same ticks meets the same failure, and tells its reader. */
    private static UnaryOperator<byte[]> expect(List<PathQuestion> questions, ShardMachine machine) {
        PathServer paths = machine.paths();
        paths.rest(questions.stream().mapToLong(PathQuestion::tick).max().orElseThrow());
        try {
            return paths.expect(questions.stream().map(PathQuestion::request).toList());
        } catch (RuntimeException e) {
            if (!(e instanceof PositionTable.ExpiredException)
                    && machine.damage().isEmpty()) {
                throw e;
            }
            return paths::answer;
        }
    }

    private byte[] body(ShardMachine machine, UnaryOperator<byte[]> paths) {
        return switch (kind) {
            case PATHS -> paths.apply(request);
            case KEYS -> machine.paths().keys(new ByteReader(request).signed());
            case TRAILS -> machine.paths().trails(tick, request);
            case NAMES -> namesFrom(machine.table());
            case CENSUS -> machine.paths().census(tick);
            case FIRST_NOT_SILENT ->
                new ByteWriter(1)
                        .unsigned(1)
                        .unsigned(machine.table().firstNotSilent(new ByteReader(request).unsigned()))
                        .toArray();
            case POSITIONS, NEWEST_POSITIONS -> positionsFrom(machine);
        };
    }

    private byte[] positionsFrom(ShardMachine machine) {
        var in = new ByteReader(request);
        long namedSince = in.unsigned();
        var slice = new Slice(in.unsignedInt(), in.unsignedInt());
        var out = new ByteWriter(13 * machine.table().vehicleCount()).unsigned(machine.leaptOver(tick) ? LEAPT : 1);
        machine.table().export(tick, namedSince, PackedPositions.MAX_COUNT, (vehicles, points, names, stamps) -> {
            var own = new PositionLog.TickPositions(vehicles, points, false, names, stamps).within(slice);
            if (own.points().length > 0) {
                PackedPositions.pack(tick, own.vehicles(), own.points(), own.points().length, own.names())
                        .withStamps(own.stamps())
                        .write(out);
            }
        });
        return out.toArray();
    }
}
