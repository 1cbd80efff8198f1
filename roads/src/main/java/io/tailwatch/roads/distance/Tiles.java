package io.tailwatch.roads.distance;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Groups of {@link #SIZE} consecutive junctions that lie together, coloured so that tiles near each other differ.
 *
 * <p>A junction's <em>handle</em> is three numbers: a 16-bit tag that tells its tile from the others of that colour,
 * the colour, and its seat in the tile. The last seat of every tile is left empty.
 */
final class Tiles {
    static final int SEAT_BITS = 4;
    static final int SIZE = (1 << SEAT_BITS) - 1;
    static final int COLOUR_BITS = 5;
    static final int COLOURS = 1 << COLOUR_BITS;
    /** As many as leave every tag within 16 bits. */
    static final int MAX_JUNCTIONS = 30_000_000;

    /** Junctions searched around a tile to meet its neighbours. */
    private static final int SURROUNDINGS = 3 * SIZE * COLOURS;

    private final int[][] neighbours;
    private final int[] colours;
    private final int[] tags;
    private final int[] tilesOfColour = new int[COLOURS];

    Tiles(Junctions junctions) {
        neighbours = new int[Math.ceilDiv(junctions.count(), SIZE)][];
        new BuildPool<>(() -> new NearSearch(junctions)).forEach(neighbours.length, (search, tile) -> {
            int first = tile * SIZE;
            int[] met = search.nearest(first, Math.min(first + SIZE, junctions.count()), SURROUNDINGS);
            neighbours[tile] = distinctTiles(met);
        });
        colours = new int[neighbours.length];
        tags = new int[neighbours.length];
        for (int tile = 0; tile < colours.length; tile++) {
            colours[tile] = rarestColourAround(tile);
            tags[tile] = tilesOfColour[colours[tile]]++;
        }
    }

    /** The junctions in an order that makes good tiles: halved again and again across their longer side. */
    static int[] order(Chains chains, Coordinates nodes) {
        long[] keyed = LongStream.range(0, chains.junctionCount()).toArray();
        int[] x = IntStream.range(0, keyed.length)
                .map(junction -> nodes.x()[chains.node(junction)])
                .toArray();
        int[] y = IntStream.range(0, keyed.length)
                .map(junction -> nodes.y()[chains.node(junction)])
                .toArray();
        halve(keyed, 0, keyed.length, x, y);
        return Arrays.stream(keyed).mapToInt(key -> (int) key).toArray();
    }

    /** Each key holds a junction in its low half; the high half is for sorting. */
    private static void halve(long[] keyed, int from, int to, int[] x, int[] y) {
        int[] axis = extent(keyed, from, to, x) >= extent(keyed, from, to, y) ? x : y;
        for (int i = from; i < to; i++) {
            int junction = (int) keyed[i];
            keyed[i] = (long) axis[junction] << 32 | junction;
        }
        Arrays.sort(keyed, from, to);
        if (to - from > SIZE) {
            int middle = from + Math.ceilDiv(to - from, 2 * SIZE) * SIZE;
            halve(keyed, from, middle, x, y);
            halve(keyed, middle, to, x, y);
        }
    }

    private static int extent(long[] keyed, int from, int to, int[] axis) {
        var values =
                Arrays.stream(keyed, from, to).mapToInt(key -> axis[(int) key]).summaryStatistics();
        return values.getMax() - values.getMin();
    }

    private static int[] distinctTiles(int[] junctions) {
        IntLinkedOpenHashSet tiles = new IntLinkedOpenHashSet(256);
        for (int junction : junctions) {
            tiles.add(junction / SIZE);
        }
        return tiles.toIntArray();
    }

    /** The colour whose nearest tile is farthest away, among the tiles coloured so far. */
    private int rarestColourAround(int tile) {
        // Tables have room for as many tiles of every colour as the commonest has, so none may run far ahead.
        int allowance = tile / COLOURS + Math.min(1 + colours.length / (32 * COLOURS), 1024);
        long unseen = 0;
        for (int colour = 0; colour < COLOURS; colour++) {
            unseen |= tilesOfColour[colour] < allowance ? 1L << colour : 0;
        }
        for (int neighbour : neighbours[tile]) {
            if (neighbour < tile && Long.bitCount(unseen) > 1) {
                unseen &= ~(1L << colours[neighbour]);
            }
        }
        return Long.numberOfTrailingZeros(unseen);
    }

    int count() {
        return colours.length;
    }

    int handle(int junction) {
        int tile = junction / SIZE;
        return (tags[tile] << COLOUR_BITS | colours[tile]) << SEAT_BITS | junction % SIZE;
    }

    /** Above every handle. */
    int handleLimit() {
        return Arrays.stream(tilesOfColour).max().orElseThrow() << (COLOUR_BITS + SEAT_BITS);
    }

    int colour(int tile) {
        return colours[tile];
    }

    /** For each colour, the nearest tile that has it, or -1. */
    int[] nearestByColour(int tile) {
        int[] nearest = new int[COLOURS];
        Arrays.fill(nearest, -1);
        for (int i = neighbours[tile].length - 1; i >= 0; i--) {
            nearest[colours[neighbours[tile][i]]] = neighbours[tile][i];
        }
        nearest[colours[tile]] = tile;
        return nearest;
    }
}
