package io.tailwatch.region;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * The queries that a region's team searches first. The rest are another team's share, and in a higher tier, so overload drops
 * duplicates before any result. Each rider draws a lot by its id, and teams have lots by their sizes. Teams that disagree lose only time.
 */
public record OwnShare(int fromLot, int untilLot) {
    private static final int LOTS = 1 << Byte.SIZE;

    public static final OwnShare ALL = new OwnShare(0, LOTS);

    /** Among teams with these servers. A server that is in none has all. */
    public static OwnShare of(int server, List<List<Integer>> teams) {
        int all = teams.stream().mapToInt(List::size).sum();
        int before = 0;
        for (List<Integer> team : teams) {
            if (team.contains(server)) {
                return new OwnShare(LOTS * before / all, LOTS * (before + team.size()) / all);
            }
            before += team.size();
        }
        return ALL;
    }

    static byte lotOf(long rider) {
        return (byte) HashCommon.murmurHash3(rider + LOTS);
    }

    boolean has(byte lot) {
        int number = Byte.toUnsignedInt(lot);
        return number >= fromLot && number < untilLot;
    }
}
