package io.tailwatch.consensus.repair;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.placement.KeptGroups;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A server catches up new replicas of one group at a time in each lane, so that moves make no tick late. Thread-safe. */
public final class CatchUpLimit {
    /** The control group's few bytes wait for no shard, and no shard waits for a generation that has been succeeded. */
    enum Lane {
        CONTROL,
        NEWEST,
        SUCCEEDED
    }

    private final Map<Lane, Integer> groups = new ConcurrentHashMap<>();

    boolean tryToBegin(int group, KeptGroups kept) {
        Lane lane = group == Groups.CONTROL ? Lane.CONTROL : kept.isSucceeded(group) ? Lane.SUCCEEDED : Lane.NEWEST;
        return groups.putIfAbsent(lane, group) == null;
    }

    void end(int group) {
        for (Lane lane : Lane.values()) {
            groups.remove(lane, group);
        }
    }
}
