package io.tailwatch.region.results;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.ResultCodec;
import io.tailwatch.paths.store.Scratch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedResultsTest {
    private static final int HELD = 16_000;
    private static final long TICK = 7;

    private final List<ResultRun> runs = LongStream.range(0, HELD)
            .mapToObj(PackedResultsTest::resultOf)
            .gather(Gatherers.windowFixed(64))
            .map(ResultRun::of)
            .toList();
    private final PackedResults part = PackedResults.of(new byte[5], runs, 0);

    private static Result resultOf(long query) {
        return new Result(
                query, TICK, Status.EXACT, 0, new long[] {Long.MAX_VALUE - query}, new long[] {query}, new int[] {1});
    }

    private static List<Result> selected(PackedResults from, long[] ids) {
        ByteWriter out = new ByteWriter(0);
        from.select(QueryKeys.of(ids)).write(out);
        List<Result> found = new ArrayList<>();
        for (ByteReader in = new ByteReader(out.toArray()); in.hasMore(); ) {
            found.add(ResultCodec.read(TICK, new ByteReader(in.array(), in.skip(ResultRun.readLength(in)))));
        }
        return found;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 1000, HELD})
    void aListOfAnyLengthFindsItsRecords(int wanted) {
        long[] ids = LongStream.range(HELD - wanted, HELD + wanted).toArray();

        assertThat(selected(part, ids))
                .hasSize(wanted)
                .allMatch(result -> result.query() >= HELD - wanted && result.sameAnswer(resultOf(result.query())));
    }

    @Test
    void aRunIsStillReadOnceItIsInAPart() {
        assertThat(runs.get(3).decode(2, TICK)).hasToString(resultOf(3 * 64 + 2).toString());
    }

    @Test
    void fewOfAnotherPartsQueriesAreLookedUp() {
        int[] reads = {0};
        Scratch.Copy counted = new Scratch.Copy() {
            @Override
            public int length() {
                return part.bytes().length();
            }

            @Override
            public long longAt(int at) {
                reads[0]++;
                return part.bytes().longAt(at);
            }

            @Override
            public void read(int from, byte[] into, int at, int length) {
                reads[0]++;
                part.bytes().read(from, into, at, length);
            }

            @Override
            public void release() {}
        };

        assertThat(selected(
                        new PackedResults(counted),
                        LongStream.range(HELD, HELD + 1000).toArray()))
                .isEmpty();
        assertThat(reads[0]).isLessThan(300);
    }
}
