package io.tailwatch.faults.inject;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.inject.Operator.StuckException;
import io.tailwatch.model.Schedule;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the others must do after a power cut while one server stays down. A group of three that included it waits: a shard until the
 * positions in doubt have expired, and the control group for good. All else recovers at once.
 *
 * @param before the status before the power cut
 */
record RecoveryWithout(int absent, List<Integer> others, JsonNode before, Operator operator) {
    /** In place of a shard's number. */
    private static final int CONTROL = -1;

    /** The manual promises the wait of this window for any smaller one. */
    private static final int LEAST_WINDOW = 60;

    /** Also demands that the rest have no leader, and that their voters name the absent server. */
    void awaitAllThatNeedNotWait() throws StuckException, InterruptedException {
        for (int server : others) {
            operator.awaitStatus(
                    server,
                    "for the groups to resume, or to name server " + absent,
                    now -> groups().allMatch(group ->
                            isLed(group, now) != mustWait(group) && namesAbsent(group, now) == waitsOn(server, group)));
            if (groups().noneMatch(group -> waitsOn(server, group))) {
                operator.awaitReady(server);
            }
        }
    }

    /** No shard may go on early, and then all must, with every server ready unless the control group waits. */
    void awaitExpiry(long startMs, Schedule schedule) throws StuckException, InterruptedException {
        int window = Math.max(before.required("window").asInt(), LEAST_WINDOW);
        long expiryMs = schedule.closeMillis(schedule.tickAt(startMs) + 2L * window + Schedule.KEPT_TICKS);
        while (groups().anyMatch(this::mustWait) && System.currentTimeMillis() < expiryMs) {
            for (int server : others) {
                JsonNode now = operator.awaitStatus(server, "for a status", _ -> true);
                if (System.currentTimeMillis() < expiryMs
                        && groups().anyMatch(group -> mustWait(group) && isLed(group, now))) {
                    throw new StuckException("a group went on without proof before the expiry: " + now);
                }
            }
            Thread.sleep(1000);
        }
        for (int server : others) {
            operator.awaitStatus(
                    server,
                    "for every shard to go on without server " + absent,
                    now -> groups().allMatch(group -> isLed(group, now) == (group != CONTROL || !mustWait(group))));
            if (!mustWait(CONTROL)) {
                operator.awaitReady(server);
            }
        }
    }

    Event.WaitedOut waitedOut(long fromMs, long toMs) {
        List<Integer> shards = groups().filter(group -> group != CONTROL && mustWait(group))
                .boxed()
                .toList();
        return new Event.WaitedOut(shards, before.path("shards").size(), fromMs, toMs);
    }

    private IntStream groups() {
        return IntStream.range(CONTROL, before.path("shards").size());
    }

    private List<Integer> voters(int group) {
        return Roles.ids(before.at(group == CONTROL ? "/control_voters" : "/shards/" + group + "/replicas"));
    }

    private boolean mustWait(int group) {
        return voters(group).size() == Operator.REPLICAS && voters(group).contains(absent);
    }

    private boolean waitsOn(int server, int group) {
        return mustWait(group) && voters(group).contains(server);
    }

    private static boolean isLed(int group, JsonNode status) {
        return status.at(group == CONTROL ? "/control_leader" : "/shards/" + group + "/leader")
                .isInt();
    }

    private boolean namesAbsent(int group, JsonNode status) {
        String line = "nothing vouches for the replica of "
                + (group == CONTROL ? "the control group" : "shard " + group) + ":";
        return status.path("problems")
                .valueStream()
                .map(JsonNode::asText)
                .anyMatch(problem -> problem.startsWith(line) && problem.contains("servers [" + absent + "]"));
    }
}
