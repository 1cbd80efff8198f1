package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.ASKING;
import static io.tailwatch.transport.detector.DetectorTimes.PATIENCE;
import static io.tailwatch.transport.detector.DetectorTimes.SILENCE;

import io.tailwatch.transport.Liveness.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells a lost zone from overload. Several silent servers are otherwise taken for overloaded, and are waited for. But
 * overload does not follow the zones: when most of one falls silent at once and the rest answer, it has been cut off.
 */
final class SilentZone {
    private SilentZone() {}

    /** The servers that are lost with their zone. They are lost together, so that their regions move once. */
    static Set<Integer> lost(List<PeerWatch> peers, long awake) {
        List<PeerWatch> fading = new ArrayList<>();
        for (PeerWatch peer : peers) {
            if (wasLatelyUp(peer, awake) && peer.unansweredFor(awake) >= ASKING) {
                fading.add(peer);
            }
        }
        if (fading.size() < 2) {
            return Set.of();
        }
        for (List<PeerWatch> inZone : fading.stream()
                .collect(Collectors.groupingBy(peer -> peer.zone))
                .values()) {
            String zone = inZone.getFirst().zone;
            long size = peers.stream()
                    .filter(peer -> peer.zone.equals(zone) && wasLatelyUp(peer, awake))
                    .count();
            // On a busy cluster, one or two elsewhere may be slow to answer at that moment.
            if (inZone.size() >= 2
                    && 2L * inZone.size() > size
                    && 4 * (fading.size() - inZone.size()) <= inZone.size()) {
                peers.stream().filter(peer -> peer.zone.equals(zone)).forEach(PeerWatch::doubt);
                long silent = inZone.stream()
                        .filter(peer -> peer.unansweredFor(awake) >= SILENCE)
                        .count();
                return 2 * silent > size ? inZone.stream().map(peer -> peer.id).collect(Collectors.toSet()) : Set.of();
            }
        }
        return Set.of();
    }

    private static boolean wasLatelyUp(PeerWatch peer, long awake) {
        return peer.wasUp && (peer.verdict == Verdict.UP || awake - peer.upAwake <= PATIENCE);
    }
}
