package io.tailwatch.region.results;

import io.tailwatch.model.Result;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.ResultCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Results that one thread has found in a row, in the form in which they are kept, copied and sent. Each is a little-endian
 * uint16 length and a {@link ResultCodec} record. Once it has been handed on, nothing is added.
 */
public final class ResultRun {
    static final int LENGTH_BYTES = Character.BYTES;

    /** Of a result without its matches, or of a match, if ids are long. */
    private static final int USUAL_BYTES = 14;

    /** Some bytes of an array. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Place(byte[] array, int start) {}

    /** Null once the records are in a part. A search keeps its runs for a tick, and the garbage collector would copy both. */
    private volatile @Nullable ByteWriter records;

    private volatile @Nullable Place inPart;

    /** A {@link PackedResults#slotOf slot} for each, as if the part began with this run. */
    final LongArrayList slots;

    /** One for each result, and one for each match. */
    private int weight;

    public ResultRun(int expectedResults, int expectedMatches) {
        records = new ByteWriter(USUAL_BYTES * (expectedResults + expectedMatches));
        slots = new LongArrayList(expectedResults);
    }

    public static ResultRun of(List<Result> results) {
        ResultRun run = new ResultRun(results.size(), 0);
        results.forEach(run::add);
        return run;
    }

    public void add(Result result) {
        ByteWriter records = own();
        int start = records.extend(LENGTH_BYTES);
        ResultCodec.write(result, records);
        int length = records.size() - start - LENGTH_BYTES;
        records.array()[start] = (byte) length;
        records.array()[start + 1] = (byte) (length >>> Byte.SIZE);
        slots.add(PackedResults.slotOf(QueryKeys.keyOf(result.query()), start));
        weight += 1 + result.vehicles().length;
    }

    private ByteWriter own() {
        return Objects.requireNonNull(records, "the run is in a part");
    }

    int bytes() {
        return own().size();
    }

    /** The part's array must have its final size. */
    void moveTo(ByteWriter part) {
        int start = part.size();
        part.raw(own().array(), 0, bytes());
        inPart = new Place(part.array(), start);
        records = null;
    }

    static int readLength(ByteReader in) {
        int at = in.skip(LENGTH_BYTES);
        return (in.array()[at] & 0xFF) | (in.array()[at + 1] & 0xFF) << Byte.SIZE;
    }

    public int size() {
        return slots.size();
    }

    int weight() {
        return weight;
    }

    public Result decode(int index, long tick) {
        ByteWriter own = records;
        Place place = own == null ? Objects.requireNonNull(inPart) : new Place(own.array(), 0);
        return ResultCodec.read(
                tick, new ByteReader(place.array, place.start + (int) slots.getLong(index) + LENGTH_BYTES));
    }
}
