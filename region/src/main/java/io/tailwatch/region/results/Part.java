package io.tailwatch.region.results;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Some of the results of one search. A large or long search has several, and each leaves as soon as it is made. */
final class Part {
    static final long NO_BACKUP_HOLDER = 0;

    /** In the place of a search's number, for a tick with no live vehicle. */
    static final long SILENCE = 0;

    /**
     * The same on every server that holds the part.
     *
     * @param origin the server that searched
     * @param search a number that no other search has
     * @param last whether the search has no part with a higher index
     * @param share of the search's queries
     * @param coverage in the last part, for all of them together
     * @param whole whether the region had every position, so that a rider whom it did not find is not there
     * @param leavesOut in the last part: whether the search has given up queries that have no record. It then proves no rider absent.
     * @param positions as {@link io.tailwatch.model.FeedEvent#positions}
     * @param hasNames whether any vehicle has a name in the tick. If none has, no gateway asks the shards.
     */
    record Label(
            long tick,
            int origin,
            long search,
            int index,
            boolean last,
            float share,
            Coverage coverage,
            boolean whole,
            boolean leavesOut,
            long positions,
            boolean hasNames) {
        ByteWriter write(ByteWriter out) {
            out.signed(tick).unsigned(origin).signed(search).unsigned(index);
            out.unsigned(last ? 1 : 0).unsigned(Float.floatToIntBits(share));
            out.unsigned(coverage.map).signed(coverage.epoch).unsigned(coverage.regions);
            return out.unsigned(whole ? 1 : 0)
                    .unsigned(leavesOut ? 1 : 0)
                    .signed(positions)
                    .unsigned(hasNames ? 1 : 0);
        }

        static Label read(ByteReader in) {
            return new Label(
                    in.signed(),
                    in.unsignedInt(),
                    in.signed(),
                    in.unsignedInt(),
                    in.unsignedInt() == 1,
                    Float.intBitsToFloat(in.unsignedInt()),
                    new Coverage(in.unsigned(), in.signed(), in.unsignedInt()),
                    in.unsignedInt() == 1,
                    in.unsignedInt() == 1,
                    in.signed(),
                    in.unsignedInt() == 1);
        }
    }

    /**
     * Says that a region has answered, or given up, every query whose rider it owns under this map and epoch.
     *
     * @param regions how many the map has
     */
    record Coverage(long map, long epoch, int regions) {
        static final Coverage NONE = new Coverage(0, 0, 0);

        /** No region has any result. */
        static final Coverage SILENCE = new Coverage(0, 0, 1);
    }

    final Label label;
    PackedResults results;
    long storedNanos;

    /** At its origin: when its search let go of it. */
    long cutNanos;

    /** The names of the other stores that were last known to hold it, the next to be replaced first. */
    final List<Long> backupHolders = new ArrayList<>(1);

    /** Whether this store sees to it that there are enough copies. One that was sent a copy does once its sender is gone. */
    boolean isTended;

    boolean wasCopied;

    /** The servers that have been sent a copy and have not answered, in the order of sending. */
    final List<Integer> sentTo = new ArrayList<>(0);

    /** At its origin: the distant servers that it first went to, for the gateways near them. */
    List<Integer> relays = List.of();

    Part(Label label, PackedResults results, long backupHolder) {
        this.label = label;
        this.results = results;
        isTended = backupHolder == NO_BACKUP_HOLDER;
        if (!isTended) {
            backupHolders.add(backupHolder);
            wasCopied = true;
        }
    }

    /** No gateway gets it before, so whatever a subscriber has had outlives as many servers as a shard does. */
    boolean wasCopied() {
        return wasCopied;
    }
}
