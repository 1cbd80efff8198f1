package io.tailwatch.benchmarks.store;

import static io.tailwatch.benchmarks.store.StoreBenchmark.KEPT_TICKS;
import static io.tailwatch.benchmarks.store.StoreBenchmark.WINDOW;

import io.tailwatch.benchmarks.rig.Cpu;
import io.tailwatch.benchmarks.store.SyntheticArrivals.Part;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.handoff.WindowCodec;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Two stores that lost to mapped columns, each as far as the figure that decided it. The arguments are a graph folder and
 * the vehicles of one shard.
 */
public final class LosingStores {
    private LosingStores() {}

    public static void main(String[] args) {
        RoadGraph graph = RoadIndexes.open(Path.of(args[0])).graph();
        int vehicles = Integer.parseInt(args[1]);
        var arrivals =
                new SyntheticArrivals(graph, new Traffic(graph, Scenario.STEADY, vehicles, 0, System.nanoTime()), 1);
        List<List<Part>> log = LongStream.range(0, 2L * WINDOW.size())
                .mapToObj(arrivals::during)
                .toList();
        for (int round = 0; round < 3; round++) {
            undecodedFollower(log, vehicles);
            packedOnTheHeap(log.stream().flatMap(List::stream).toList(), vehicles);
        }
    }

    /** It keeps entries as they are and costs nothing, until it must serve: then it stores the 2W ticks that paths need. */
    private static void undecodedFollower(List<List<Part>> log, int vehicles) {
        var table = new PositionTable(WINDOW);
        byte[] outcomes = new byte[vehicles];
        long nanos = Cpu.nanos(() -> {
            for (int tick = 0; tick < log.size(); tick++) {
                log.get(tick)
                        .forEach(part -> table.store(
                                part.tick(), part.vehicles(), part.points(), part.points().length, outcomes));
                table.seal(tick - 1);
            }
        });
        System.out.printf("undecoded follower: %d ns a vehicle to take over%n", nanos / vehicles);
    }

    /** Each period's positions become one row a vehicle, in the code of windows on the wire, with an index to the rows. */
    private static void packedOnTheHeap(List<Part> log, int vehicles) {
        int period = WINDOW.period();
        var slots = new Long2IntOpenHashMap();
        List<ByteWriter> blocks = new ArrayList<>();
        List<int[]> starts = new ArrayList<>();
        long packNanos = 0;
        for (int first = 0; first < WINDOW.size(); first += period) {
            long[] rows = rowsOf(log, first, slots, vehicles);
            var block = new ByteWriter(2 * rows.length);
            int[] start = new int[vehicles];
            packNanos += Cpu.nanos(() -> {
                for (int slot = 0; slot < vehicles; slot++) {
                    start[slot] = block.size();
                    WindowCodec.write(rows, slot * period, period, 0, block);
                }
            });
            blocks.add(block);
            starts.add(start);
        }
        long[] points = new long[period];
        long readNanos = Cpu.nanos(() -> {
            for (int slot = 0; slot < vehicles; slot += 5) {
                for (int block = 0; block < blocks.size(); block++) {
                    WindowCodec.read(new ByteReader(blocks.get(block).array(), starts.get(block)[slot]), points);
                }
            }
        });
        double positions = (double) vehicles * WINDOW.size();
        double bytes = blocks.stream()
                        .mapToLong(block -> block.size() + (long) Integer.BYTES * vehicles)
                        .sum()
                / positions;
        System.out.printf(
                "packed on the heap: %.2f bytes a position, %.0f a vehicle; %.1f ns to pack one; %d ns to read a window%n",
                bytes, bytes * KEPT_TICKS, packNanos / positions, 5 * readNanos / vehicles);
    }

    /** Vehicles that come later than the first so many are left out, and a gap repeats the point before. */
    private static long[] rowsOf(List<Part> log, long firstTick, Long2IntOpenHashMap slots, int vehicles) {
        int period = WINDOW.period();
        long[] rows = new long[vehicles * period];
        for (Part part : log) {
            long column = part.tick() - firstTick;
            for (int i = 0; column >= 0 && column < period && i < part.points().length; i++) {
                int slot = slots.computeIfAbsent(part.vehicles()[i], _ -> slots.size());
                if (slot < vehicles) {
                    Arrays.fill(rows, slot * period + (int) column, (slot + 1) * period, part.points()[i]);
                }
            }
        }
        return rows;
    }
}
