package io.tailwatch.client;

import io.tailwatch.model.Names;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One tick's positions, in either of the forms that a caller can give. */
sealed interface Payload {
    /** In place of the greatest age of a fix: its time must lie in the tick. */
    long STRICT = -1;

    /** Batches of one kind can share a request. */
    record Kind(long tick, boolean isOnEdges, long maxAgeMillis) {}

    default Kind kind() {
        return new Kind(
                tick(), this instanceof OnEdges, this instanceof AtCoordinates fixes ? fixes.maxAgeMillis : STRICT);
    }

    long tick();

    int size();

    long vehicle(int index);

    /** The memory that it holds, counted in positions without a name. */
    int weight();

    Payload select(int[] indexes);

    /** These, which are all of this one's tick and form, end to end. */
    Payload join(List<Payload> parts);

    Call post(String path, boolean json);

    /** A string takes 44 bytes and up to two for each character, where a position takes 21. */
    private static int weightOf(@Nullable String name) {
        return name == null ? 0 : 3 + name.length() / 10;
    }

    record OnEdges(PositionBatch batch) implements Payload {
        static OnEdges copyOf(PositionBatch batch) {
            if (batch.edgeIds().length != batch.size()
                    || batch.offsetsDm().length != batch.size()
                    || (batch.hasNames() && batch.names().length != batch.size())) {
                throw new IllegalArgumentException("a batch's arrays must have equal lengths");
            }
            PositionBatch copy = batch.slice(0, batch.size());
            for (String name : copy.names()) {
                if (name != null) {
                    Names.check(name);
                }
            }
            return new OnEdges(copy);
        }

        @Override
        public long tick() {
            return batch.tick();
        }

        @Override
        public int size() {
            return batch.size();
        }

        @Override
        public long vehicle(int index) {
            return batch.vehicles()[index];
        }

        @Override
        public int weight() {
            return size()
                    + Arrays.stream(batch.names()).mapToInt(Payload::weightOf).sum();
        }

        @Override
        public Payload select(int[] indexes) {
            return new OnEdges(batch.select(indexes));
        }

        @Override
        public Payload join(List<Payload> parts) {
            return new OnEdges(PositionBatch.join(
                    tick(), parts.stream().map(part -> ((OnEdges) part).batch).toList()));
        }

        @Override
        public Call post(String path, boolean json) {
            if (json) {
                return new Call("POST", path, Call.JSON, PositionsJsonWriter.write(batch), tick());
            }
            return batch.hasNames()
                    ? new Call(
                            "POST",
                            path,
                            PositionBatchCodec.NAMED_MEDIA_TYPE,
                            PositionBatchCodec.encodeNamed(batch),
                            tick())
                    : new Call("POST", path, PositionBatchCodec.MEDIA_TYPE, PositionBatchCodec.encode(batch), tick());
        }
    }

    record AtCoordinates(long tick, List<CoordinateBatch.Fix> fixes, long maxAgeMillis) implements Payload {
        AtCoordinates(CoordinateBatch batch) {
            this(
                    batch.tick(),
                    batch.fixes(),
                    batch.maxAge() == null ? STRICT : batch.maxAge().toMillis());
        }

        @Override
        public int size() {
            return fixes.size();
        }

        @Override
        public long vehicle(int index) {
            return fixes.get(index).vehicle();
        }

        @Override
        public int weight() {
            return size() + fixes.stream().mapToInt(fix -> weightOf(fix.name())).sum();
        }

        @Override
        public Payload select(int[] indexes) {
            return new AtCoordinates(
                    tick, Arrays.stream(indexes).mapToObj(fixes::get).toList(), maxAgeMillis);
        }

        @Override
        public Payload join(List<Payload> parts) {
            return new AtCoordinates(
                    tick,
                    parts.stream()
                            .flatMap(part -> ((AtCoordinates) part).fixes.stream())
                            .toList(),
                    maxAgeMillis);
        }

        /** Coordinates have no binary form. */
        @Override
        public Call post(String path, boolean json) {
            return new Call("POST", path, Call.JSON, PositionsJsonWriter.write(this), tick);
        }
    }
}
