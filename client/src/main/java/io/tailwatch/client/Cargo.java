package io.tailwatch.client;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.util.Arrays;
import java.util.List;

/** One tick's positions, in either of the forms that a caller can give. */
sealed interface Cargo {
    /** Batches of one kind can share a request. */
    record Kind(long tick, boolean isOnEdges) {}

    default Kind kind() {
        return new Kind(tick(), this instanceof OnEdges);
    }

    long tick();

    int size();

    Cargo select(int[] indexes);

    /** These, which are all of this one's tick and form, end to end. */
    Cargo join(List<Cargo> parts);

    Call post(String path, boolean json);

    record OnEdges(PositionBatch batch) implements Cargo {
        static OnEdges copyOf(PositionBatch batch) {
            if (batch.edgeIds().length != batch.size() || batch.offsetsDm().length != batch.size()) {
                throw new IllegalArgumentException("a batch's arrays must have equal lengths");
            }
            return new OnEdges(batch.slice(0, batch.size()));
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
        public Cargo select(int[] indexes) {
            return new OnEdges(batch.select(indexes));
        }

        @Override
        public Cargo join(List<Cargo> parts) {
            return new OnEdges(PositionBatch.join(
                    tick(), parts.stream().map(part -> ((OnEdges) part).batch).toList()));
        }

        @Override
        public Call post(String path, boolean json) {
            return json
                    ? new Call("POST", path, Call.JSON, PositionsJson.write(batch), tick())
                    : new Call("POST", path, PositionBatchCodec.MEDIA_TYPE, PositionBatchCodec.encode(batch), tick());
        }
    }

    record AtCoordinates(long tick, List<CoordinateBatch.Fix> fixes) implements Cargo {
        @Override
        public int size() {
            return fixes.size();
        }

        @Override
        public Cargo select(int[] indexes) {
            return new AtCoordinates(
                    tick, Arrays.stream(indexes).mapToObj(fixes::get).toList());
        }

        @Override
        public Cargo join(List<Cargo> parts) {
            return new AtCoordinates(
                    tick,
                    parts.stream()
                            .flatMap(part -> ((AtCoordinates) part).fixes.stream())
                            .toList());
        }

        /** Coordinates have no binary form. */
        @Override
        public Call post(String path, boolean json) {
            return new Call("POST", path, Call.JSON, PositionsJson.write(tick, fixes), tick);
        }
    }
}
