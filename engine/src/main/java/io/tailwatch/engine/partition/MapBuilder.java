package io.tailwatch.engine.partition;

import io.tailwatch.engine.partition.CostProfile.Piece;
import io.tailwatch.paths.Cut;
import io.tailwatch.paths.RegionMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A map being edited: the curve as a row of pieces, each with an owner. Servers are known here by their index in the
 * list of those that will have regions, and costs are in units of the mean server's.
 */
final class MapBuilder {
    /** The owner of pieces whose server is gone. */
    static final int NOBODY = -1;

    /** Pieces {@code from} up to {@code to}, which have one owner while their neighbours have others. */
    record Run(int from, int to, int owner, double cost) {}

    private final int[] servers;
    private final Cut[] starts;
    private final double[] costs;
    private final double[] paths;
    private final int[] owners;
    private final double[] loads;
    private final double[] targets;

    MapBuilder(Collection<CostProfile> profiles, RegionMap map, int[] servers, Calibration calibration) {
        this.servers = servers;
        TreeMap<Cut, Piece> pieces = new TreeMap<>();
        Stream.concat(
                        IntStream.range(0, map.owners().length).mapToObj(range -> new Piece(map.start(range), 0, 0)),
                        profiles.stream().flatMap(profile -> profile.pieces().stream()))
                .forEach(piece -> pieces.merge(piece.start(), piece, Piece::plus));
        starts = pieces.keySet().toArray(Cut[]::new);
        double total = pieces.values().stream().mapToDouble(Piece::cost).sum();
        double unit = total > 0 ? total / servers.length : 1;
        costs = pieces.values().stream()
                .mapToDouble(piece -> piece.cost() / unit)
                .toArray();
        paths = pieces.values().stream().mapToDouble(Piece::paths).toArray();
        Map<Integer, Integer> indexes = new HashMap<>();
        IntStream.range(0, servers.length).forEach(index -> indexes.put(servers[index], index));
        owners = new int[starts.length];
        loads = new double[servers.length];
        for (int piece = 0; piece < owners.length; piece++) {
            owners[piece] = indexes.getOrDefault(map.owner(starts[piece].key(), starts[piece].vehicle()), NOBODY);
            addLoad(owners[piece], costs[piece]);
        }
        double[] speeds = IntStream.of(servers)
                .mapToDouble(server -> 1 / calibration.slowness(server))
                .toArray();
        double meanSpeed = Arrays.stream(speeds).average().orElseThrow();
        targets = Arrays.stream(speeds).map(speed -> speed / meanSpeed).toArray();
    }

    int serverCount() {
        return servers.length;
    }

    /** The server's expected time, where 1 is what all would take if balanced. */
    double strain(int server) {
        return loads[server] / targets[server];
    }

    /** The cost that would bring the server to this strain; negative if it is above it. */
    double roomUpTo(int server, double strain) {
        return strain * targets[server] - loads[server];
    }

    List<Run> runs() {
        List<Run> runs = new ArrayList<>();
        int from = 0;
        double cost = 0;
        for (int piece = 0; piece < owners.length; piece++) {
            cost += costs[piece];
            if (piece + 1 == owners.length || owners[piece + 1] != owners[piece]) {
                runs.add(new Run(from, piece + 1, owners[piece], cost));
                from = piece + 1;
                cost = 0;
            }
        }
        return runs;
    }

    /** The pieces at one end of a run whose cost is nearest to the amount; perhaps none. */
    Run end(Run run, boolean atStart, double amount) {
        int length = run.to - run.from;
        int taken = 0;
        double cost = 0;
        while (taken < length) {
            double next = costs[atStart ? run.from + taken : run.to - 1 - taken];
            if (cost + next / 2 > amount) {
                break;
            }
            cost += next;
            taken++;
        }
        int from = atStart ? run.from : run.to - taken;
        return new Run(from, from + taken, run.owner, cost);
    }

    double paths(Run run) {
        return Arrays.stream(paths, run.from, run.to).sum();
    }

    void give(Run run, int server) {
        for (int piece = run.from; piece < run.to; piece++) {
            addLoad(owners[piece], -costs[piece]);
            addLoad(server, costs[piece]);
            owners[piece] = server;
        }
    }

    RegionMap toMap(long number) {
        TreeMap<Cut, Integer> ownerFrom = new TreeMap<>();
        runs().forEach(run -> ownerFrom.put(starts[run.from], servers[run.owner]));
        return RegionMap.of(number, servers, ownerFrom);
    }

    private void addLoad(int server, double cost) {
        if (server != NOBODY) {
            loads[server] += cost;
        }
    }
}
