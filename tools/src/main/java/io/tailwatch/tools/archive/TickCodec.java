package io.tailwatch.tools.archive;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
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

    private final Selection wanted;

    /** The numbers of the vehicles that are decoded, in rising order. */
    private final IntArrayList wantedNumbers = new IntArrayList();

    private final BitSet isWanted = new BitSet();

    TickCodec() {
        this(Selection.ALL);
    }

    /** For reading. */
    TickCodec(Selection wanted) {
        this.wanted = wanted;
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
            if (isWanted.get(number)) {
                String name = news.text();
                names[number] = name.isEmpty() ? null : name;
            } else {
                news.skip(news.unsignedInt());
            }
        }
    }

    /** How many positions an encoded tick has. */
    static int size(byte[] bytes) {
        return new ByteReader(bytes).unsignedInt();
    }

    /** The wanted positions, in the order in which their vehicles first appeared. */
    PositionBatch decode(long tick, byte[] bytes) throws IOException {
        ByteReader in = new ByteReader(bytes);
        in.unsignedInt();
        readVehicles(new ByteReader(Deflation.undo(in.block())));
        var batch = new PositionBatch.Builder(tick);
        if (wantedNumbers.isEmpty()) {
            return batch.build();
        }
        ByteReader codes = new ByteReader(Deflation.undo(in.block()));
        ByteReader newEdges = new ByteReader(Deflation.undo(in.block()));
        ByteReader newOffsets = new ByteReader(Deflation.undo(in.block()));
        makeRoom();
        if (in.hasMore() || names.length > 0) {
            makeRoomForNames();
        }
        if (in.hasMore()) {
            readNames(new ByteReader(Deflation.undo(in.block())));
        }
        IntPredicate isWantedEdge = wanted.edgesAt().apply(tick);
        for (int i = 0, next = 0; i < wantedNumbers.size(); i++) {
            int number = wantedNumbers.getInt(i);
            if (number > next) {
                int turns = pass(codes, number - next);
                pass(newEdges, turns);
                pass(newOffsets, turns);
            }
            next = number + 1;
            long code = codes.unsigned();
            if (code == ON_ANOTHER_EDGE) {
                enter(number, newEdges.unsignedInt(), newOffsets.unsignedInt());
            } else if (code != SILENT) {
                long change = ((code - FIRST_MOVE) >>> 1) ^ -((code - FIRST_MOVE) & 1);
                moveAlong(number, (int) (change + offsets[number] + speeds[number]));
            }
            if (code != SILENT && isWantedEdge.test(edges[number])) {
                batch.add(
                        vehicles.getLong(number),
                        names.length > 0 ? names[number] : null,
                        edges[number],
                        offsets[number]);
            }
        }
        return batch.build();
    }

    private void readVehicles(ByteReader ids) {
        while (ids.hasMore()) {
            vehicles.add(newestVehicle() + ids.signed());
            if (wanted.vehicles().test(newestVehicle())) {
                wantedNumbers.add(vehicles.size() - 1);
                isWanted.set(vehicles.size() - 1);
            }
        }
    }

    /** Passes over so many varints with no branch to guess, and counts those that are {@link #ON_ANOTHER_EDGE}. */
    private static int pass(ByteReader column, int count) {
        byte[] bytes = column.array();
        int start = column.skip(0);
        int at = start;
        int turns = 0;
        for (int left = count, continues = 0; left > 0; at++) {
            int next = bytes[at] & 0xFF;
            turns += ((next ^ ON_ANOTHER_EDGE) + continues - 1) >>> 31;
            continues = next >>> 7;
            left -= 1 - continues;
        }
        column.skip(at - start);
        return turns;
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
