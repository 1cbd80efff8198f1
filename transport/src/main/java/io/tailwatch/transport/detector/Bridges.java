package io.tailwatch.transport.detector;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Handlers;
import io.tailwatch.transport.Liveness.Verdict;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.util.List;
import java.util.OptionalInt;

/**
 * The servers that stand aside may hold most of a group's replicas. So the replicas' messages cross the cut by way of a server that
 * reaches both ends. Nothing else does: leases, verdicts and the time rest on direct round trips as before.
 */
public final class Bridges {
    private static final Topic[] TOPICS = Topic.values();

    private Bridges() {}

    /** Notes which peers stand aside, and who leads to each that is beyond the cut. */
    static void choose(int self, boolean selfAside, List<PeerWatch> peers, long awake) {
        for (PeerWatch peer : peers) {
            // A firewall turns connections away just as an ended process does. Only the bridge's word tells them apart.
            boolean beyond = peer.verdict != Verdict.UP && peer.isSilent(awake);
            List<PeerWatch> bridges = beyond
                    ? peers.stream()
                            .filter(other -> other.verdict == Verdict.UP && leadsTo(peer, other.report, selfAside))
                            .toList()
                    : List.of();
            if (bridges.isEmpty()) {
                peer.standsAside = peer.answersFromAside(awake);
                peer.bridge = OptionalInt.empty();
            } else {
                PeerWatch bridge = bridges.get((self + peer.id) % bridges.size());
                peer.standsAside = bridge.report.aside().get(peer.id);
                peer.bridge = OptionalInt.of(bridge.id);
            }
        }
    }

    private static boolean leadsTo(PeerWatch peer, SelfReport other, boolean selfAside) {
        return other.aside().get(peer.id) || (selfAside && !other.missed().get(peer.id));
    }

    public static boolean carries(Topic topic) {
        return topic == Topic.REPLICAS || topic == Topic.REPLICA_SEEDS;
    }

    public static Topic topicFor(Topic carried) {
        return carried.bulk() ? Topic.BULK_BRIDGED : Topic.BRIDGED;
    }

    /** Unlike a detour's copy, it names its caller. */
    @SuppressWarnings("EnumOrdinal")
    public static byte[] wrap(int caller, Topic topic, byte[] request) {
        return new ByteWriter(request.length + 16)
                .unsigned(caller)
                .unsigned(topic.ordinal())
                .block(request)
                .toArray();
    }

    public static void serve(Handlers handlers) {
        Peers.Handler unwrap = (_, request) -> {
            var in = new ByteReader(request);
            return handlers.handle(in.unsignedInt(), TOPICS[in.unsignedInt()], in.block());
        };
        handlers.put(Topic.BRIDGED, unwrap);
        handlers.put(Topic.BULK_BRIDGED, unwrap);
    }
}
