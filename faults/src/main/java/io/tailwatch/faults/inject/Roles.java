package io.tailwatch.faults.inject;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** Who does what just before a fault, as a server's status tells it. */
record Roles(JsonNode status, List<Integer> servers, int gateway, SplittableRandom random) {
    int pick(Fault.Target target) {
        int control = status.required("control_leader").asInt();
        return switch (target) {
            case ANY -> any(servers);
            case CONTROL -> control;
            case GATEWAY -> gateway;
            case SHARD ->
                any(status.required("shards")
                        .valueStream()
                        .map(shard -> shard.required("leader").asInt())
                        .filter(leader -> leader != control)
                        .toList());
        };
    }

    /** The replicas of one of this server's shards, starting with itself. It leads that shard if it leads any. */
    List<Integer> replicasWith(int server) {
        JsonNode shard = status.required("shards")
                .valueStream()
                .filter(candidate -> ids(candidate.required("replicas")).contains(server))
                .max(Comparator.comparing(
                        candidate -> candidate.required("leader").asInt() == server))
                .orElseThrow();
        return startingWith(server, ids(shard.required("replicas")));
    }

    List<Integer> voters() {
        return startingWith(pick(Fault.Target.CONTROL), ids(status.required("control_voters")));
    }

    /** All servers: this one, then the rest at random. */
    List<Integer> serversFrom(int first) {
        return startingWith(first, servers);
    }

    List<Integer> allBut(List<Integer> some) {
        return servers.stream().filter(server -> !some.contains(server)).toList();
    }

    private List<Integer> startingWith(int first, List<Integer> all) {
        List<Integer> ordered = new ArrayList<>(all);
        ordered.removeIf(server -> server == first);
        Collections.shuffle(ordered, random);
        ordered.addFirst(first);
        return ordered;
    }

    private int any(List<Integer> choice) {
        return choice.get(random.nextInt(choice.size()));
    }

    static int replicas(JsonNode status) {
        return status.required("replicas").asInt();
    }

    /** Each shard's newest. */
    static List<Integer> generations(JsonNode status) {
        return status.path("shards")
                .valueStream()
                .map(shard -> shard.path("generation").asInt())
                .toList();
    }

    static List<Integer> ids(JsonNode array) {
        return array.valueStream().map(JsonNode::asInt).toList();
    }
}
