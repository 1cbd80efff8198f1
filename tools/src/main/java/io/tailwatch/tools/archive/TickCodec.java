package io.tailwatch.tools.archive;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes each tick's positions as the change from the ticks before it in one file. One instance either writes a file or
 * reads one, from its start.
 *
 * <p>Vehicles are numbered as they first appear. A tick is four deflated columns of varints: the ids of its new vehicles;
 * a code for every vehicle so far; and for those that are on another edge, that edge and the offset. From format 6
 * a fifth may follow, with the number and name of each vehicle whose name is not that of its last position.
 */
final class TickCodec {
    private static final int SILENT = 0;
    private static final int ON_ANOTHER_EDGE = 1;

    /** Codes from here on are for the same edge, and give the change of speed. */
    private static final int FIRST_MOVE = 2;

    private static final int NO_EDGE = -1;

    private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();

    private final LongArrayList vehicles = new LongArrayList();

    // By vehicle's number, from its latest position.
    private int[] edges = {};
    private int[] offsets = {};
    private int[] speeds = {};

    /** Empty until a vehicle has one. */
    private @Nullable String[] names = {};

    TickCodec() {
        numbers.defaultReturnValue(-1);
    }

    /** No vehicle may come twice. */
    byte[] encode(PositionBatch tick) {
        ByteWriter ids = new ByteWriter(0);
        int[] numberAt = new int[tick.size()];
        // In a pass of its own, so that the cache misses overlap.
        Arrays.setAll(numberAt, i -> numbers.get(tick.vehicles()[i]));
        for (int i = 0; i < numberAt.length; i++) {
            if (numberAt[i] < 0) {
                numberAt[i] = vehicles.size();
                numbers.put(tick.vehicles()[i], vehicles.size());
                ids.signed(tick.vehicles()[i] - newestVehicle());
                vehicles.add(tick.vehicles()[i]);
            }
        }
        makeRoom();
        int[] indexOf = new int[vehicles.size()];
        Arrays.fill(indexOf, -1);
        for (int i = 0; i < numberAt.length; i++) {
            indexOf[numberAt[i]] = i;
        }

        ByteWriter codes = new ByteWriter(indexOf.length);
        ByteWriter newEdges = new ByteWriter(0);
        ByteWriter newOffsets = new ByteWriter(0);
        for (int number = 0; number < indexOf.length; number++) {
            int i = indexOf[number];
            if (i < 0) {
                codes.unsigned(SILENT);
            } else if (tick.edgeIds()[i] == edges[number]) {
                long change = (long) tick.offsetsDm()[i] - offsets[number] - speeds[number];
                codes.unsigned(FIRST_MOVE + ((change << 1) ^ (change >> 63)));
                moveAlong(number, tick.offsetsDm()[i]);
            } else {
                int edge = tick.edgeIds()[i];
                codes.unsigned(ON_ANOTHER_EDGE);
                newEdges.unsigned(edge);
                newOffsets.unsigned(tick.offsetsDm()[i]);
                enter(number, edge, tick.offsetsDm()[i]);
            }
        }
        ByteWriter out = new ByteWriter(indexOf.length).unsigned(tick.size());
        for (ByteWriter column : List.of(ids, codes, newEdges, newOffsets)) {
            out.block(Deflation.ofBytesAlone(column.toArray()));
        }
        if (tick.hasNames() || names.length > 0) {
            byte[] news = newNames(tick, numberAt);
            if (news.length > 0) {
                out.block(Deflation.ofText(news));
            }
        }
        return out.toArray();
    }

    /** No name is empty, so that stands for none. */
    private byte[] newNames(PositionBatch tick, int[] numberAt) {
        makeRoomForNames();
        ByteWriter news = new ByteWriter(0);
        for (int i = 0, last = 0; i < numberAt.length; i++) {
            String name = tick.name(i);
            if (!Objects.equals(name, names[numberAt[i]])) {
                news.signed(numberAt[i] - last).text(Objects.requireNonNullElse(name, ""));
                last = numberAt[i];
            }
            // Also if it is equal: a stream repeats the same object, which is compared at once.
            names[numberAt[i]] = name;
        }
        return news.toArray();
    }

    private void readNames(ByteReader news) {
        for (int number = 0; news.hasMore(); ) {
            number += (int) news.signed();
            String name = news.text();
            names[number] = name.isEmpty() ? null : name;
        }
    }

    /** How many positions an encoded tick has. */
    static int size(byte[] bytes) {
        return new ByteReader(bytes).unsignedInt();
    }

    /** The positions come in the order in which their vehicles first appeared. */
    PositionBatch decode(long tick, byte[] bytes) throws IOException {
        ByteReader in = new ByteReader(bytes);
        int size = in.unsignedInt();
        ByteReader ids = new ByteReader(Deflation.undo(in.block()));
        ByteReader codes = new ByteReader(Deflation.undo(in.block()));
        ByteReader newEdges = new ByteReader(Deflation.undo(in.block()));
        ByteReader newOffsets = new ByteReader(Deflation.undo(in.block()));
        while (ids.hasMore()) {
            vehicles.add(newestVehicle() + ids.signed());
        }
        makeRoom();
        if (in.hasMore() || names.length > 0) {
            makeRoomForNames();
        }
        if (in.hasMore()) {
            readNames(new ByteReader(Deflation.undo(in.block())));
        }
        PositionBatch batch = new PositionBatch(
                tick, new long[size], new int[size], new int[size], new String[names.length > 0 ? size : 0]);
        for (int number = 0, i = 0; number < vehicles.size(); number++) {
            long code = codes.unsigned();
            if (code == SILENT) {
                continue;
            }
            if (code == ON_ANOTHER_EDGE) {
                enter(number, newEdges.unsignedInt(), newOffsets.unsignedInt());
            } else {
                long change = ((code - FIRST_MOVE) >>> 1) ^ -((code - FIRST_MOVE) & 1);
                moveAlong(number, (int) (change + offsets[number] + speeds[number]));
            }
            batch.vehicles()[i] = vehicles.getLong(number);
            if (names.length > 0) {
                batch.names()[i] = names[number];
            }
            batch.edgeIds()[i] = edges[number];
            batch.offsetsDm()[i++] = offsets[number];
        }
        return batch;
    }

    private long newestVehicle() {
        return vehicles.isEmpty() ? 0 : vehicles.getLong(vehicles.size() - 1);
    }

    private void moveAlong(int number, int offset) {
        speeds[number] = offset - offsets[number];
        offsets[number] = offset;
    }

    /** A vehicle keeps its speed round a corner. One that starts near the edge's beginning is going forwards. */
    private void enter(int number, int edge, int offset) {
        int speed = Math.abs(speeds[number]);
        speeds[number] = offset <= 2L * speed ? speed : -speed;
        edges[number] = edge;
        offsets[number] = offset;
    }

    private void makeRoomForNames() {
        names = names.length < edges.length ? Arrays.copyOf(names, edges.length) : names;
    }

    private void makeRoom() {
        int had = edges.length;
        if (had < vehicles.size()) {
            int room = vehicles.size() + vehicles.size() / 16;
            edges = Arrays.copyOf(edges, room);
            offsets = Arrays.copyOf(offsets, room);
            speeds = Arrays.copyOf(speeds, room);
            Arrays.fill(edges, had, room, NO_EDGE);
        }
    }
}
