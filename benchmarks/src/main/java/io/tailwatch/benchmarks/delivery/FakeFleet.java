package io.tailwatch.benchmarks.delivery;

import io.tailwatch.log.PositionLog;
import io.tailwatch.log.PositionLog.HeldNames;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.VehicleNamesCodec;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.lang.reflect.InvocationHandler;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Makes up results, and stands in for the shards that have their vehicles' names. Without names its ids have 63 random bits. */
final class FakeFleet {
    /** As a shard answers with the usual window. */
    private static final int HOLDS_TICKS = 120;

    private final long[] numbers;
    private final Long2ObjectMap<byte[]> names = new Long2ObjectOpenHashMap<>();
    private final int stayTicks;

    FakeFleet(int namedVehicles, int stayTicks) {
        this.stayTicks = stayTicks;
        numbers = new long[namedVehicles];
        for (int i = 0; i < namedVehicles; i++) {
            String name = UUID.randomUUID().toString();
            numbers[i] = Names.number(name);
            names.put(numbers[i], name.getBytes(StandardCharsets.UTF_8));
        }
    }

    boolean hasNames() {
        return numbers.length > 0;
    }

    Query named(Query query) {
        if (!hasNames()) {
            return query;
        }
        String name = UUID.randomUUID().toString();
        long rider = numbers[(int) (query.rider() % numbers.length)];
        return new Query(
                        Names.number(name),
                        rider,
                        query.k(),
                        query.feed(),
                        List.of(),
                        query.fromTick(),
                        query.untilTick())
                .named(new QueryNames(name, nameOf(rider), List.of()));
    }

    private String nameOf(long vehicle) {
        return new String(Objects.requireNonNull(names.get(vehicle)), StandardCharsets.UTF_8);
    }

    /** Its scores are some tens of metres a position apart. A newcomer to a list is any vehicle at all, which no cache can foresee. */
    Result resultOf(long query, long tick) {
        var random = new SplittableRandom(query ^ tick);
        long[] vehicles = new long[Query.DEFAULT_K];
        long[] scores = new long[Query.DEFAULT_K];
        for (int i = 0; i < vehicles.length; i++) {
            long stay = (tick + (query & 0xFFFF) + i) / stayTicks;
            vehicles[i] = hasNames()
                    ? numbers[new SplittableRandom(query + Query.DEFAULT_K * stay + i).nextInt(numbers.length)]
                    : random.nextLong(Long.MAX_VALUE);
            scores[i] = (i == 0 ? 0 : scores[i - 1]) + random.nextLong(20_000);
        }
        return new Result(query, tick, Status.EXACT, 0, vehicles, scores, new int[vehicles.length]);
    }

    boolean isRight(Result result) {
        long[] vehicles = result.vehicles();
        return result.sameAnswer(resultOf(result.query(), result.tick()))
                && (!hasNames()
                        || (Names.number(Objects.requireNonNull(result.names().query())) == result.query()
                                && IntStream.range(0, vehicles.length)
                                        .allMatch(i -> nameOf(vehicles[i])
                                                .equals(result.names().vehicle(i)))));
    }

    /** It answers only for names, over the real links. */
    PositionLog asLog(Peers peers, int servers) {
        peers.serve(Topic.READ_PATHS, (_, request) -> CompletableFuture.completedFuture(answer(request)));
        return FixedQueries.stub(
                PositionLog.class,
                (log, method, arguments) -> method.getName().equals("names")
                        ? ask(peers, (int) arguments[0] % servers, (long) arguments[1], (long[]) arguments[2])
                        : InvocationHandler.invokeDefault(log, method, arguments));
    }

    private static CompletableFuture<HeldNames> ask(Peers peers, int server, long tick, long[] vehicles) {
        ByteWriter request = new ByteWriter(9 * vehicles.length);
        LongStream.of(vehicles).forEach(request::unsigned);
        long[] through = new long[vehicles.length];
        Arrays.fill(through, tick + HOLDS_TICKS);
        return peers.callRepeatable(server, Topic.READ_PATHS, request.toArray(), Duration.ofSeconds(5))
                .thenApply(reply -> new HeldNames(VehicleNamesCodec.read(new ByteReader(reply)), tick, through));
    }

    private byte[] answer(byte[] request) {
        var found = new VehicleNames.Builder(request.length / 9, 4 * request.length);
        ByteReader in = new ByteReader(request);
        for (int i = 0; in.hasMore(); i++) {
            byte[] name = Objects.requireNonNull(names.get(in.id()));
            found.set(i, name, 0, name.length);
        }
        return VehicleNamesCodec.write(found.build(), new ByteWriter(5 * request.length))
                .toArray();
    }
}
