package io.tailwatch.region.results;

import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Zones;
import io.tailwatch.transport.detector.DetectorTimes;
import java.util.List;

/** Whether all copies of a result may be on silent servers, of which one may be back in a moment. */
final class StalledHolders {
    private final Liveness liveness;
    private final List<Integer> unheard;
    private final int backupHolders;
    private final Zones apart;

    StalledHolders(Liveness liveness, List<Integer> unheard, int backupHolders) {
        this.backupHolders = backupHolders;
        this.liveness = liveness;
        this.unheard = unheard;
        apart = BackupHolders.zonesKeptApart(liveness.members());
    }

    /** For a tick that closed so long ago. A server that was cut off by then may have searched it, for as long as its lease lasted. */
    boolean mayHave(long ageMillis, long longestStallMillis) {
        List<Integer> holders = unheard.stream()
                .filter(server -> liveness.awayMillis(server) < ageMillis + DetectorTimes.LEASE / DetectorTimes.MILLI)
                .toList();
        return holders.size() > backupHolders
                && apart.sizes(holders).size() > 1
                && holders.stream()
                        .anyMatch(server -> !liveness.hasEnded(server) && isAwayFor(server, longestStallMillis));
    }

    private boolean isAwayFor(int server, long mostMillis) {
        return (!liveness.isUp(server) || liveness.isQuiet(server)) && liveness.awayMillis(server) < mostMillis;
    }
}
