package io.tailwatch.consensus.repair;

import io.tailwatch.consensus.proof.Doubt;
import io.tailwatch.consensus.proof.ReplicaStatus;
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
    /** What a server says of its replica. Ordinals are part of the wire format. */
    public enum Answer {
        NO_FILES,
        /** It is in no doubt, also on disk. */
        SOUND,
        IN_DOUBT;

        public static Answer of(ReplicaStatus status, boolean outlastsACrash) {
            if (status.voterSets().isEmpty()) {
                return NO_FILES;
            }
            return status.doubt() == Doubt.NONE && outlastsACrash ? SOUND : IN_DOUBT;
        }

        public static Answer decode(byte[] bytes) {
            return values()[bytes[0]];
        }

        @SuppressWarnings("EnumOrdinal")
        public byte[] encode() {
            return new byte[] {(byte) ordinal()};
        }
    }

    /**
     * @param waitedMillis how long it has been called in vain, or less than 0 if it has not been since its last answer
     */
    private record Line(long calledAt, OptionalLong answeredAt, long waitedMillis, Answer answer) {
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
            Line line =
                    lines.getOrDefault(server, new Line(now - RETRY_MILLIS, OptionalLong.empty(), -1, Answer.NO_FILES));
            if (now - line.calledAt >= RETRY_MILLIS && !line.answeredWithin(PERIOD_MILLIS, now)) {
                // Time in which this process did not run says nothing of the other.
                long waited =
                        line.waitedMillis < 0 ? 0 : line.waitedMillis + Math.min(now - line.calledAt, PERIOD_MILLIS);
                lines.put(server, new Line(now, line.answeredAt, waited, line.answer));
                due.add(server);
            }
        }
        return due;
    }

    public void noteAnswer(int server, Answer answer, long now) {
        lines.computeIfPresent(server, (_, line) -> new Line(line.calledAt, OptionalLong.of(now), -1, answer));
    }

    public boolean answers(int server, long now) {
        Line line = lines.get(server);
        return line != null && line.answeredWithin(2 * PERIOD_MILLIS, now);
    }

    boolean said(int server, Answer answer) {
        Line line = lines.get(server);
        return line != null && line.answer == answer;
    }

    boolean hasWaitedFor(int server, long millis) {
        Line line = lines.get(server);
        return line != null && line.waitedMillis >= millis;
    }
}
