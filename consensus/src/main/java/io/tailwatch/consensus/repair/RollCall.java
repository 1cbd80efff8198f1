package io.tailwatch.consensus.repair;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Which replicas answer a group's leader, and so could vouch for one that restarts. Heartbeats cannot tell: a server sends
 * them whatever state its disk is in. It is given the time, and one thread drives it.
 */
public final class RollCall {
    /**
     * @param waitedMillis how long it has been called in vain, or less than 0 if it has not been since its last answer
     * @param sound whether, by that answer, it has a replica that is in no doubt
     */
    private record Line(long calledAt, OptionalLong answeredAt, long waitedMillis, boolean sound) {
        boolean answeredWithin(long millis, long now) {
            return answeredAt.isPresent() && now - answeredAt.getAsLong() < millis;
        }
    }

    private static final int PERIOD_MILLIS = 750;
    private static final int RETRY_MILLIS = 50;

    private final Map<Integer, Line> lines = new HashMap<>();

    /** Those of the servers that are to be called now. All others are forgotten. */
    List<Integer> due(List<Integer> servers, long now) {
        lines.keySet().retainAll(servers);
        List<Integer> due = new ArrayList<>();
        for (int server : servers) {
            Line line = lines.getOrDefault(server, new Line(now - RETRY_MILLIS, OptionalLong.empty(), -1, false));
            if (now - line.calledAt >= RETRY_MILLIS && !line.answeredWithin(PERIOD_MILLIS, now)) {
                // Time in which this process did not run says nothing of the other.
                long waited =
                        line.waitedMillis < 0 ? 0 : line.waitedMillis + Math.min(now - line.calledAt, PERIOD_MILLIS);
                lines.put(server, new Line(now, line.answeredAt, waited, line.sound));
                due.add(server);
            }
        }
        return due;
    }

    public void noteAnswer(int server, boolean sound, long now) {
        lines.computeIfPresent(server, (_, line) -> new Line(line.calledAt, OptionalLong.of(now), -1, sound));
    }

    public boolean answers(int server, long now) {
        Line line = lines.get(server);
        return line != null && line.answeredWithin(2 * PERIOD_MILLIS, now);
    }

    boolean wasSound(int server) {
        Line line = lines.get(server);
        return line != null && line.sound;
    }

    boolean hasWaitedFor(int server, long millis) {
        Line line = lines.get(server);
        return line != null && line.waitedMillis >= millis;
    }
}
