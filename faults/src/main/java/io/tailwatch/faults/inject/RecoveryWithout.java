package io.tailwatch.faults.inject;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.consensus.Groups;
import io.tailwatch.faults.inject.Operator.StuckException;
import io.tailwatch.transport.ClusterConfig;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What the others must do after a power cut while one server stays down. A group of three that included it never goes on without it:
 * a shard gets a new generation, and the control group waits. All else recovers at once.
 *
 * @param before the status before the power cut
 */
record RecoveryWithout(int absent, List<Integer> others, JsonNode before, Operator operator) {
    /** In place of a shard's number. */
    private static final int CONTROL = -1;

    /** Also demands that the rest have no leader, and that their voters name the absent server. */
    void awaitAllThatNeedNotWait() throws StuckException, InterruptedException {
        for (int server : others) {
            operator.awaitStatus(
                    server,
                    "for the groups to resume, or to name server " + absent,
                    now -> groups().allMatch(group -> isRenewed(group, now)
                            ? mustWait(group)
                            : isLed(group, now) != mustWait(group)
                                    && namesAbsent(group, now) == waitsOn(server, group)));
            if (groups().noneMatch(group -> waitsOn(server, group))) {
                operator.awaitReady(server);
            }
        }
    }

    boolean controlWaits() {
        return mustWait(CONTROL);
    }

    void watchNothingGoOn(Duration time) throws StuckException, InterruptedException {
        for (long endMs = System.currentTimeMillis() + time.toMillis(); System.currentTimeMillis() < endMs; ) {
            for (int server : others) {
                awaitWithoutUnproven(server, "for a status", _ -> true);
            }
            Thread.sleep(1000);
        }
    }

    /** Of exactly the shards that wait. Every server is then ready. */
    void awaitRenewals() throws StuckException, InterruptedException {
        for (int server : others) {
            awaitWithoutUnproven(
                    server,
                    "for every shard to go on without server " + absent,
                    now -> groups().allMatch(group -> isLed(group, now) && isRenewed(group, now) == mustWait(group)));
            operator.awaitReady(server);
        }
    }

    private void awaitWithoutUnproven(int server, String goal, Predicate<JsonNode> test)
            throws StuckException, InterruptedException {
        Predicate<JsonNode> unproven =
                now -> groups().anyMatch(group -> mustWait(group) && isLed(group, now) && !isRenewed(group, now));
        JsonNode seen = operator.awaitStatus(server, goal, unproven.or(test));
        if (unproven.test(seen)) {
            throw new StuckException("a group went on without proof: " + seen);
        }
    }

    private boolean isRenewed(int group, JsonNode status) {
        return group != CONTROL
                && status.at("/shards/" + group + "/generation").asInt()
                        > Roles.generations(before).get(group);
    }

    private IntStream groups() {
        return IntStream.range(CONTROL, before.path("shards").size());
    }

    private List<Integer> voters(int group) {
        return Roles.ids(before.at(group == CONTROL ? "/control_voters" : "/shards/" + group + "/replicas"));
    }

    private boolean mustWait(int group) {
        return voters(group).size() == ClusterConfig.USUAL_REPLICAS
                && voters(group).contains(absent);
    }

    private boolean waitsOn(int server, int group) {
        return mustWait(group) && voters(group).contains(server);
    }

    private static boolean isLed(int group, JsonNode status) {
        return status.at(group == CONTROL ? "/control_leader" : "/shards/" + group + "/leader")
                .isInt();
    }

    private boolean namesAbsent(int group, JsonNode status) {
        int number = group == CONTROL
                ? Groups.CONTROL
                : Groups.of(group, Roles.generations(before).get(group));
        String line = "nothing vouches for the replica of " + Groups.name(number) + ":";
        return status.path("problems")
                .valueStream()
                .map(JsonNode::asText)
                .anyMatch(problem -> problem.startsWith(line) && problem.contains("servers [" + absent + "]"));
    }
}
