package io.tailwatch.benchmarks.rig;

import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.handoff.PathServer;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.paths.store.Scratch;
import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One replica of each shard, without network or disk. */
public final class ShardSet {
    /** As clients send them. */
    private static final int BATCH = 2000;

    private final RoadIndex roads;
    private final Window window;
    private final PositionTable[] tables;
    private final PathServer[] servers;
    private Measure measure = Measure.SAME_TICK;

    public final LongAdder storeNanos = new LongAdder();
    public final LongAdder serveNanos = new LongAdder();
    public final LongAdder aheadNanos = new LongAdder();
    public final LongAdder bytes = new LongAdder();

    /** With every tick on the heap. */
    public ShardSet(RoadIndex roads, Window window, int count) {
        this(roads, window, count, _ -> Scratch.NONE);
    }

    public ShardSet(RoadIndex roads, Window window, int count, IntFunction<Scratch> scratchOfShard) {
        this.roads = roads;
        this.window = window;
        tables = new PositionTable[count];
        servers = new PathServer[count];
        Arrays.setAll(tables, shard -> new PositionTable(window, scratchOfShard.apply(shard)));
        forgetCaches();
    }

    /** Keeps as many ticks as queries with that measure need. */
    public void keepFor(Measure longest) {
        measure = longest;
    }

    public int count() {
        return tables.length;
    }

    public int vehicleCount() {
        return Arrays.stream(tables).mapToInt(PositionTable::vehicleCount).sum();
    }

    public int shardOf(long vehicle) {
        return Math.floorMod(HashCommon.mix(vehicle), tables.length);
    }

    /** As when replicas that have not been serving take over. */
    public void forgetCaches() {
        Arrays.setAll(servers, this::coldReplica);
    }

    public PathServer coldReplica(int shard) {
        return new PathServer(tables[shard], window, roads.plane());
    }

    /** Stores a whole tick, each client batch in turn going to every shard, and seals it. */
    public void close(PositionBatch batch) {
        List<Part[]> parts = IntStream.range(0, Math.ceilDiv(batch.size(), BATCH))
                .parallel()
                .mapToObj(i -> split(batch, i * BATCH, Math.min(batch.size(), (i + 1) * BATCH)))
                .toList();
        IntStream.range(0, tables.length)
                .parallel()
                .forEach(shard -> storeNanos.add(Cpu.nanos(() -> {
                    PositionTable table = tables[shard];
                    table.offload();
                    byte[] outcomes = new byte[BATCH];
                    for (Part[] byShard : parts) {
                        Part part = byShard[shard];
                        table.store(
                                batch.tick(),
                                part.vehicles.elements(),
                                part.points.elements(),
                                part.points.size(),
                                outcomes);
                    }
                    table.seal(batch.tick());
                    table.dropBefore(measure.oldestNeededBy(batch.tick(), window.size()) - 2 - window.period());
                })));
    }

    public byte[] answer(int shard, byte[] request) {
        byte[][] reply = new byte[1][];
        serveNanos.add(Cpu.nanos(() -> reply[0] = servers[shard].answer(request)));
        bytes.add((long) request.length + reply[0].length);
        return reply[0];
    }

    public byte[] trails(int shard, long tick, byte[] request) {
        byte[][] reply = new byte[1][];
        serveNanos.add(Cpu.nanos(() -> reply[0] = servers[shard].trails(tick, request)));
        bytes.add((long) request.length + reply[0].length);
        return reply[0];
    }

    /** Every reader's replies, by reader and then by shard. */
    public byte[][][] answerAll(int readers, Requests requests) {
        byte[][][] replies = new byte[readers][tables.length][];
        IntStream.range(0, tables.length).parallel().forEach(shard -> {
            List<byte[]> answers = answerTogether(
                    shard,
                    IntStream.range(0, readers)
                            .mapToObj(reader -> requests.of(reader, shard))
                            .toList());
            IntStream.range(0, readers).forEach(reader -> replies[reader][shard] = answers.get(reader));
        });
        return replies;
    }

    /** The same for readers that each ask only some shards. */
    public List<Map<Integer, byte[]>> answerSome(List<Map<Integer, byte[]>> requests) {
        List<Map<Integer, byte[]>> replies = requests.stream()
                .<Map<Integer, byte[]>>map(ConcurrentHashMap::new)
                .toList();
        IntStream.range(0, tables.length).parallel().forEach(shard -> {
            List<Map<Integer, byte[]>> askers =
                    replies.stream().filter(each -> each.containsKey(shard)).toList();
            List<byte[]> answers = answerTogether(
                    shard, askers.stream().map(each -> each.get(shard)).toList());
            IntStream.range(0, askers.size()).forEach(i -> askers.get(i).put(shard, answers.get(i)));
        });
        return replies;
    }

    private List<byte[]> answerTogether(int shard, List<byte[]> requests) {
        List<byte[]> answers = new ArrayList<>();
        serveNanos.add(Cpu.nanos(
                () -> requests.stream().map(servers[shard].expect(requests)).forEach(answers::add)));
        Stream.concat(requests.stream(), answers.stream()).forEach(message -> bytes.add(message.length));
        servers[shard].rest(tables[shard].sealed());
        return answers;
    }

    /** What leaders do in the pause after a tick. */
    public void workAhead(long tick) {
        Arrays.stream(servers).parallel().forEach(server -> aheadNanos.add(Cpu.nanos(() -> server.workAhead(tick))));
    }

    /** One reader's replies. */
    public byte[][] replies(PathRoster roster, RegionView want) {
        return answerAll(1, (_, shard) -> roster.request(shard, want))[0];
    }

    public interface Requests {
        byte[] of(int reader, int shard);
    }

    private record Part(LongArrayList vehicles, LongArrayList points) {}

    private Part[] split(PositionBatch batch, int from, int to) {
        Part[] parts = new Part[tables.length];
        Arrays.setAll(parts, _ -> new Part(new LongArrayList(), new LongArrayList()));
        for (int i = from; i < to; i++) {
            Part part = parts[shardOf(batch.vehicles()[i])];
            part.vehicles.add(batch.vehicles()[i]);
            part.points.add(roads.graph().point(batch.edgeIds()[i], batch.offsetsDm()[i]));
        }
        return parts;
    }
}
