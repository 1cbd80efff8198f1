package io.tailwatch.model.wire;

import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Result;
import io.tailwatch.model.ResultNames;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The names at the end of a {@link FeedCodec} frame: a count, and that many of (vehicle, name); then a count, and that
 * many of (query, its name, its rider's name). A name is its length and its UTF-8, and an empty one is none.
 */
final class FeedNames {
    /** The count of vehicles is known last, so it is padded to this width, as such an integer may be. */
    private static final int COUNT_BYTES = 4;

    private static final int ID_BYTES = 9;

    /** With two UUIDs. */
    private static final int USUAL_QUERY_BYTES = 83;

    private FeedNames() {}

    static void write(PackedEvent event, ByteWriter out) {
        if (event.names().vehicles().length == 0) {
            out.unsigned(0);
        } else {
            writeVehicles(event, out);
        }
        writeQueries(event, out);
    }

    /** Each once, however many results list it. */
    private static void writeVehicles(PackedEvent event, ByteWriter out) {
        long[] vehicles = event.vehicles();
        byte[] names = event.names().vehicles();
        Repeats repeats = new Repeats(vehicles);
        ByteReader in = new ByteReader(names);
        out.reserve(names.length + ID_BYTES * vehicles.length + USUAL_QUERY_BYTES * event.results());
        int countAt = out.extend(COUNT_BYTES);
        int count = 0;
        for (long vehicle : vehicles) {
            int length = in.unsignedInt();
            int from = in.skip(length);
            if (length > 0 && repeats.isFirst(vehicle)) {
                out.unsigned(vehicle).unsigned(length).raw(names, from, length);
                count++;
            }
        }
        for (int i = 0; i < COUNT_BYTES; i++) {
            out.array()[countAt + i] = (byte) ((count >>> (7 * i) & 0x7F) | (i < COUNT_BYTES - 1 ? 0x80 : 0));
        }
    }

    private static void writeQueries(PackedEvent event, ByteWriter out) {
        var queries = event.names().queries();
        int count = 0;
        for (QueryNames names : queries) {
            count += isNamed(names) ? 1 : 0;
        }
        out.unsigned(count);
        for (int i = 0; i < queries.size(); i++) {
            QueryNames names = queries.get(i);
            if (isNamed(names)) {
                out.unsigned(event.query(i))
                        .text(Objects.requireNonNullElse(names.query(), ""))
                        .text(Objects.requireNonNullElse(names.rider(), ""));
            }
        }
    }

    private static boolean isNamed(QueryNames names) {
        return names.query() != null || names.rider() != null;
    }

    /** Gives the results the names that follow. Those that list one vehicle share its text. */
    static void read(ByteReader in, Result[] results) {
        @Nullable String[] vehicleNames = new String[in.unsignedInt()];
        Places vehicles = new Places(vehicleNames.length);
        for (int i = 0; i < vehicleNames.length; i++) {
            vehicles.add(in.id(), i);
            vehicleNames[i] = EventNames.readName(in);
        }
        int queriesLeft = in.unsignedInt();
        if (queriesLeft == 0 && vehicleNames.length == 0) {
            return;
        }
        // Named queries come in the order of their results.
        long nextQuery = queriesLeft > 0 ? in.id() : -1;
        for (int i = 0; i < results.length; i++) {
            String query = null;
            String rider = null;
            if (results[i].query() == nextQuery) {
                query = EventNames.readName(in);
                rider = EventNames.readName(in);
                nextQuery = --queriesLeft > 0 ? in.id() : -1;
            }
            results[i] = results[i].named(
                    new ResultNames(query, rider, namesOf(results[i].vehicles(), vehicles, vehicleNames)));
        }
    }

    private static @Nullable String[] namesOf(long[] matches, Places places, @Nullable String[] all) {
        @Nullable String[] names = ResultNames.NONE.vehicles();
        for (int i = 0; i < matches.length; i++) {
            int place = places.of(matches[i]);
            if (place >= 0) {
                names = names.length == 0 ? new String[matches.length] : names;
                names[i] = all[place];
            }
        }
        return names;
    }

    /** Tells the first time of each id in a list. Most come once, and share their bit of a small set with no other. */
    private static final class Repeats {
        private static final int IDS_A_WORD = 4;

        private final long[] shared;
        private final Places seen;

        Repeats(long[] ids) {
            long[] taken = new long[Integer.highestOneBit(ids.length / IDS_A_WORD + 1) << 1];
            shared = new long[taken.length];
            int again = 0;
            for (long id : ids) {
                int bit = bitOf(id);
                long before = taken[bit >>> 6] & (1L << bit);
                shared[bit >>> 6] |= before;
                again += Long.bitCount(before);
                taken[bit >>> 6] |= 1L << bit;
            }
            seen = new Places(Math.min(ids.length, 2 * again));
        }

        /** Ask for each of the list in turn. */
        boolean isFirst(long id) {
            int bit = bitOf(id);
            return (shared[bit >>> 6] & (1L << bit)) == 0 || seen.add(id, 0);
        }

        private int bitOf(long id) {
            return (int) ((id * 0xC2B2_AE3D_27D4_EB4FL) >>> (Integer.SIZE + 1)) & (shared.length * Long.SIZE - 1);
        }
    }

    /** From ids to places in a list, with no boxing: a city's event has half a million. */
    private static final class Places {
        private final long[] idsPlusOne;
        private final int[] places;

        Places(int most) {
            idsPlusOne = new long[Integer.highestOneBit(most + most / 2 + 1) << 1];
            places = new int[idsPlusOne.length];
        }

        /** Says whether it is new. */
        boolean add(long id, int place) {
            int slot = slotOf(id);
            if (idsPlusOne[slot] != 0) {
                return false;
            }
            idsPlusOne[slot] = id + 1;
            places[slot] = place;
            return true;
        }

        /** Negative if it has none. */
        int of(long id) {
            int slot = slotOf(id);
            return idsPlusOne[slot] == 0 ? -1 : places[slot];
        }

        private int slotOf(long id) {
            int mask = idsPlusOne.length - 1;
            int slot = (int) ((id * 0x9E37_79B9_7F4A_7C15L) >>> Integer.SIZE) & mask;
            while (idsPlusOne[slot] != 0 && idsPlusOne[slot] != id + 1) {
                slot = (slot + 1) & mask;
            }
            return slot;
        }
    }
}
