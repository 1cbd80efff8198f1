package io.tailwatch.engine.partition;

import io.tailwatch.engine.partition.CostProfile.Piece;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.RegionMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * A map being edited: the curve as a row of pieces, each with an owner. Servers are known here by their index in the
 * list of those that will have regions, and costs are in units of the mean server's.
 */
final class MapBuilder {
    /** The owner of pieces whose server is gone. */
    static final int NOBODY = -1;

    /** A joiner's code is cold and its speed unknown, so it gets no more than this with its first map. */
    private static final double JOINERS_SHARE = 0.6;

    /** Pieces {@code from} up to {@code to}, which have one owner. */
    record Run(int from, int to, int owner, double cost) {}

    /** A piece, and the server that holds most of its paths now. Keys move, so that need not be its owner under the map. */
    private record Held(Piece piece, int holder) {
        Held plus(Held other) {
            return new Held(piece.plus(other.piece), piece.paths() >= other.piece.paths() ? holder : other.holder);
        }
    }

    private final int[] servers;

    // By piece.
    private final Cut[] starts;
    private final double[] costs;
    private final double[] loadingCosts;
    private final double[] paths;
    private final int[] holders;
    private final int[] formerOwners;
    private final int[] owners;

    // By server.
    private final double[] loads;
    private final double[] targets;
    private final double[] ceilings;
    private final double[] allowances;
    private final double[] sparePaths;
    private final double[] gainedPaths;

    private double mostGained = Double.POSITIVE_INFINITY;

    MapBuilder(
            Map<Integer, CostProfile> profiles,
            RegionMap map,
            int[] servers,
            Calibration calibration,
            Loading loading,
            IntToLongFunction pathRoom) {
        this.servers = servers;
        Map<Integer, Integer> indexes = new HashMap<>();
        IntStream.range(0, servers.length).forEach(index -> indexes.put(servers[index], index));
        TreeMap<Cut, Held> pieces = new TreeMap<>();
        IntStream.range(0, map.owners().length)
                .forEach(range -> pieces.put(map.start(range), new Held(new Piece(map.start(range), 0, 0), NOBODY)));
        profiles.forEach((server, profile) -> profile.pieces()
                .forEach(piece -> pieces.merge(
                        piece.start(), new Held(piece, indexes.getOrDefault(server, NOBODY)), Held::plus)));
        starts = pieces.keySet().toArray(Cut[]::new);
        List<Held> row = List.copyOf(pieces.values());
        double total = row.stream().mapToDouble(held -> held.piece.cost()).sum();
        double unit = total > 0 ? total / servers.length : 1;
        costs = row.stream().mapToDouble(held -> held.piece.cost() / unit).toArray();
        loadingCosts =
                row.stream().mapToDouble(held -> Loading.of(held.piece) / unit).toArray();
        holders = row.stream().mapToInt(Held::holder).toArray();
        paths = row.stream().mapToDouble(held -> held.piece.paths()).toArray();
        sparePaths = IntStream.of(servers)
                .mapToDouble(server -> (double) pathRoom.applyAsLong(server))
                .toArray();
        owners = new int[starts.length];
        loads = new double[servers.length];
        gainedPaths = new double[servers.length];
        for (int piece = 0; piece < owners.length; piece++) {
            owners[piece] = indexes.getOrDefault(map.owner(starts[piece].key(), starts[piece].vehicle()), NOBODY);
            count(piece, 1);
        }
        formerOwners = owners.clone();
        double[] speeds =
                IntStream.of(servers).mapToDouble(calibration::trustedSpeed).toArray();
        double meanSpeed = Arrays.stream(speeds).average().orElseThrow();
        targets = Arrays.stream(speeds).map(speed -> speed / meanSpeed).toArray();
        ceilings = IntStream.range(0, servers.length)
                .mapToDouble(index ->
                        map.includes(servers[index]) ? targets[index] : Math.min(targets[index], JOINERS_SHARE))
                .toArray();
        allowances = IntStream.of(servers)
                .mapToDouble(server -> loading.allowance(server) / unit)
                .toArray();
    }

    /** Limits the paths of the parts that are picked for each server. */
    void gainAtMost(double most) {
        mostGained = most;
    }

    private double pathsToGain(int taker) {
        return Math.min(sparePaths[taker], mostGained - gainedPaths[taker]);
    }

    boolean canGain(Run run, int taker) {
        return Arrays.stream(paths, run.from, run.to).sum() <= pathsToGain(taker);
    }

    int serverCount() {
        return servers.length;
    }

    /** The server's expected time, where 1 is what all would take if balanced. */
    double strain(int server) {
        return loads[server] / targets[server];
    }

    /** The cost that it would have if all were balanced. */
    double share(int server) {
        return targets[server];
    }

    /** The cost that it has beyond its share. */
    double excess(int server) {
        return loads[server] - targets[server];
    }

    /** The cost that it may still be given; negative if it has too much. */
    double room(int server) {
        return ceilings[server] - loads[server];
    }

    /** The longest runs, in order. */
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

    /** The pieces at one end of a run whose cost is nearest to the amount, or as many as the taker has time and room to load; perhaps none. */
    Run end(Run run, boolean atStart, double amount, int taker) {
        int length = run.to - run.from;
        int taken = 0;
        double cost = 0;
        for (double loading = 0, gained = 0; taken < length; taken++) {
            int piece = atStart ? run.from + taken : run.to - 1 - taken;
            loading += loading(piece, taker);
            gained += paths[piece];
            if (cost + costs[piece] / 2 > amount || loading > allowances[taker] || gained > pathsToGain(taker)) {
                break;
            }
            cost += costs[piece];
        }
        int from = atStart ? run.from : run.to - taken;
        return new Run(from, from + taken, run.owner, cost);
    }

    /** The same from anywhere in the run: of the parts that cost nearly the most, the one that is least work to load. */
    Run lightestPart(Run run, double amount, int taker) {
        Run best = new Run(run.from, run.from, run.owner, 0);
        double bestWorth = 0;
        double cost = 0;
        double loading = 0;
        double gained = 0;
        for (int from = run.from, to = from; from < run.to; from++) {
            for (;
                    to < run.to
                            && cost + costs[to] / 2 <= amount
                            && loading + loading(to, taker) <= allowances[taker]
                            && gained + paths[to] <= pathsToGain(taker);
                    to++) {
                cost += costs[to];
                loading += loading(to, taker);
                gained += paths[to];
            }
            // The amount in the divisor keeps a tiny part that is free from beating a whole one that is cheap.
            double worth = cost / (loading + Loading.WARMING_TICKS * amount);
            if (to > from && worth > bestWorth) {
                best = new Run(
                        from, to, run.owner, Arrays.stream(costs, from, to).sum());
                bestWorth = worth;
            }
            cost -= to > from ? costs[from] : 0;
            loading -= to > from ? loading(from, taker) : 0;
            gained -= to > from ? paths[from] : 0;
            to = Math.max(to, from + 1);
        }
        return best;
    }

    /** The first pieces of a run whose loading is nearest to that amount, whoever takes them. */
    Run startByLoading(Run run, double amount) {
        int to = run.from;
        for (double loading = 0; to < run.to && loading + loadingCosts[to] / 2 <= amount; to++) {
            loading += loadingCosts[to];
        }
        return new Run(
                run.from, to, run.owner, Arrays.stream(costs, run.from, to).sum());
    }

    /** What the taker must spend, once, to have the run's paths and warm queries. */
    double loading(Run run, int taker) {
        return IntStream.range(run.from, run.to)
                .mapToDouble(piece -> loading(piece, taker))
                .sum();
    }

    private double loading(int piece, int taker) {
        return taker != NOBODY && holders[piece] == taker ? 0 : loadingCosts[piece];
    }

    void give(Run run, int server) {
        allowances[server] = Math.max(0, allowances[server] - loading(run, server));
        for (int piece = run.from; piece < run.to; piece++) {
            count(piece, -1);
            owners[piece] = server;
            gainedPaths[server] += paths[piece];
            count(piece, 1);
        }
    }

    /** Passes on what servers have gained beyond their room for paths, as an heir may. Nothing else moves. */
    void spill() {
        int taker = 0;
        for (int piece = 0; piece < owners.length; piece++) {
            if (owners[piece] != formerOwners[piece] && sparePaths[owners[piece]] < 0) {
                // One taker is filled before the next, which keeps the ranges few.
                if (sparePaths[taker] < paths[piece]) {
                    taker = IntStream.range(0, servers.length)
                            .boxed()
                            .max(Comparator.comparingDouble(server -> sparePaths[server]))
                            .orElseThrow();
                }
                if (sparePaths[taker] >= paths[piece]) {
                    give(new Run(piece, piece + 1, owners[piece], costs[piece]), taker);
                }
            }
        }
    }

    RegionMap toMap(long number) {
        TreeMap<Cut, Integer> ownerFrom = new TreeMap<>();
        runs().forEach(run -> ownerFrom.put(starts[run.from], servers[run.owner]));
        return RegionMap.of(number, servers, ownerFrom);
    }

    /** Adds a piece to its owner's totals, or takes it off. */
    private void count(int piece, int sign) {
        if (owners[piece] != NOBODY) {
            loads[owners[piece]] += sign * costs[piece];
            sparePaths[owners[piece]] -= sign * paths[piece];
        }
    }
}
