package io.tailwatch.transport.detector;

import io.tailwatch.transport.Liveness.Verdict;
import java.util.Arrays;
import java.util.List;

/** The few peers that a server exchanges beats with all the time. */
final class Neighbours {
    static final int MOST = 6;

    private Neighbours() {}

    /** On the ring of those that are up, 1, k and k² places away in each direction, with k³ about their number. */
    static void choose(int self, List<PeerWatch> peers) {
        List<PeerWatch> ring =
                peers.stream().filter(peer -> peer.verdict == Verdict.UP).toList();
        peers.forEach(peer -> peer.neighbour = peers.size() <= MOST);
        int next = (int) ring.stream().filter(peer -> peer.id < self).count();
        int k = Math.max(2, (int) Math.round(Math.cbrt(ring.size())));
        for (int away = 1; away <= k * k && !ring.isEmpty(); away *= k) {
            ring.get(Math.floorMod(next + away - 1, ring.size())).neighbour = true;
            ring.get(Math.floorMod(next - away, ring.size())).neighbour = true;
        }
    }

    /** A slow link of this server's own lengthens them all, while two thirds of its neighbours may be slow themselves. */
    static long quickDelay(List<PeerWatch> peers, ZoneDistances distances) {
        long[] trips = new long[peers.size()];
        int count = 0;
        for (PeerWatch peer : peers) {
            if (peer.neighbour && peer.verdict == Verdict.UP) {
                trips[count++] = Math.max(0, peer.roundTrip - distances.nanosTo(peer.zone));
            }
        }
        Arrays.sort(trips, 0, count);
        return count == 0 ? 0 : trips[(count - 1) / 3];
    }

    /** What over half of the links have had, so that a neighbour's bad link does not count against this server. */
    static double usualBreaks(List<PeerWatch> peers, long awake) {
        double[] breaks = new double[peers.size()];
        int count = 0;
        for (PeerWatch peer : peers) {
            if (peer.neighbour) {
                breaks[count++] = peer.breaks.lately(awake);
            }
        }
        Arrays.sort(breaks, 0, count);
        return count == 0 ? 0 : breaks[(count - 1) / 2];
    }
}
