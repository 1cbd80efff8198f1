package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Sequence;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowTableTest {
    private static RowTable restored(RowTable table) {
        ByteWriter out = new ByteWriter(0);
        table.write(out);
        return RowTable.read(new ByteReader(out.toArray()));
    }

    private static Row anyRow(long id, Row.Use use, SplittableRandom random) {
        Row row = Row.blank(id, use).named(random.nextBoolean() ? Row.NO_NAME : random.nextLong());
        row = random.nextBoolean()
                ? row
                : row.at(
                        "feed " + random.nextInt(3),
                        random.nextLong(Long.MAX_VALUE),
                        LastChanges.of(
                                random.nextBoolean()
                                        ? null
                                        : new Sequence(
                                                random.nextLong(Long.MAX_VALUE), random.nextLong(Long.MAX_VALUE)),
                                random.nextBoolean()),
                        random.nextBoolean());
        return (random.nextBoolean() ? row : row.forgettingFirst()).keptAfter(random.nextInt(1000));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void holdsWhatAMapWouldAndACheckpointOfItGoesOnAlike(long seed) {
        var random = new SplittableRandom(seed);
        var expected = new TreeMap<Long, List<Row>>();
        RowTable table = RowTable.EMPTY;
        RowTable twin = table;
        for (int step = 0; step < 30_000; step++) {
            long id = random.nextBoolean() ? random.nextInt(4000) : Long.MAX_VALUE - random.nextInt(4000);
            List<Row> rows = Stream.of(Row.Use.LATER, Row.Use.OTHER, Row.Use.OTHER)
                    .limit(random.nextInt(4))
                    .map(use -> anyRow(id, use, random))
                    .toList();
            expected.compute(id, (_, _) -> rows.isEmpty() ? null : rows);
            table = table.with(id, rows);
            twin = twin.with(id, rows);
            if (step % 500 == 0) {
                table = table.sweeping(
                        row -> row.id() % 3 == 0 && (expected.remove(row.id()) != null || row.use() == Row.Use.OTHER));
                twin = restored(twin).sweeping(row -> row.id() % 3 == 0);
            }
        }

        var found = new TreeMap<Long, List<Row>>();
        for (var id = table.idAfter(-1); id.isPresent(); id = table.idAfter(id.getAsLong())) {
            found.put(id.getAsLong(), table.of(id.getAsLong()));
        }
        assertThat(found).isEqualTo(expected);
        assertThat(List.of(twin.bytes(), restored(table).bytes())).containsOnly(table.bytes());
    }

    @Test
    void sweepsPassOverAllOfALargeTableAndLeaveNoThinBlocks() {
        RowTable table = RowTable.EMPTY;
        for (long id = 0; id < 100_000; id++) {
            table = table.with(id, List.of(Row.blank(id, Row.Use.FIRST)));
        }
        for (int sweep = 0; sweep < 300; sweep++) {
            table = table.sweeping(row -> row.id() % 100 != 0);
        }

        assertThat(table.idAfter(99_801)).hasValue(99_900);
        assertThat(table.bytes()).isLessThan(1000 * 25);
    }
}
