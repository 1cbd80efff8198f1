package io.tailwatch.server.drain;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.steering.RegionLoad;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Drain.Work;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/** Whether the other servers have the room and the time for this one's region. See journal/shares-by-time.md. */
final class Heirs {
    /** The part of a tick that the others' matching would take without this server. */
    enum Time {
        AMPLE,
        /** Too little to move more to them, and enough for what has moved. */
        ENOUGH,
        SHORT
    }

    private static final String SUBJECT = "harm";
    private static final int MOST_AMPLE_PERCENT = 50;
    private static final int MOST_ENOUGH_PERCENT = 65;

    /** The others have room for their paths. On shared hosts, three of twenty were slow at once. */
    private static final int SERVERS_FOR_EACH_SPARED = 6;

    private final int self;
    private final Liveness liveness;

    Heirs(int self, Liveness liveness) {
        this.self = self;
        this.liveness = liveness;
    }

    /** Regions that are about to be shared out count, as a lost server's. Teams can merge, so only one's work does. */
    Time time(ClusterState state, long tick) {
        List<List<Integer>> teams = state.teams().serversAt(tick);
        List<Integer> owners = teams.stream().flatMap(List::stream).toList();
        List<Integer> heirs = owners.stream()
                .filter(server -> server != self && Drain.accepts(liveness, server, Work.REGION))
                .toList();
        IntSummaryStatistics percents = heirs.stream()
                .flatMap(server -> RegionLoad.of(liveness, server).stream())
                .mapToInt(RegionLoad::percent)
                .summaryStatistics();
        double percent = percents.getAverage() * owners.size() / Math.max(1, heirs.size() * teams.size());
        if (percent <= MOST_AMPLE_PERCENT || !liveness.hasMajority()) {
            return Time.AMPLE;
        }
        return percent <= MOST_ENOUGH_PERCENT ? Time.ENOUGH : Time.SHORT;
    }

    /** Tells the worst that this server's present sickness has done, coarsely, so that the order of the sick seldom changes. */
    void tellHarm(double millis) {
        int level = Math.max(0, Math.getExponent(millis));
        if (level != harmOf(self)) {
            liveness.announce(SUBJECT, new byte[] {(byte) level});
        }
    }

    /** Only a few may leave. Those that were ordered to come first, and then the sickest. */
    boolean haveRoom() {
        int servers = liveness.counted().size();
        int working = 0;
        int sick = 0;
        for (int server : othersUp().toArray()) {
            Drain drain = Drain.of(liveness, server);
            if (!drain.givesUp(Work.REGION) || (drain.cause().isSickness() && goesBefore(server))) {
                working++;
            } else if (drain.cause().isSickness()) {
                sick++;
            }
        }
        // Without a majority this server cannot tell who is up, and the others take it for down anyway.
        return !liveness.hasMajority()
                || (working > servers / 2
                        && sick < Math.max(Slowness.mostAtOnce(servers), servers / SERVERS_FOR_EACH_SPARED));
    }

    /** Ids settle a tie, so that two which fall sick together do not both change their minds. */
    private boolean goesBefore(int other) {
        return harmOf(self) == harmOf(other) ? self < other : harmOf(self) > harmOf(other);
    }

    private int harmOf(int server) {
        return liveness.announced(server, SUBJECT).map(told -> (int) told[0]).orElse(0);
    }

    private IntStream othersUp() {
        return liveness.members().stream().mapToInt(Member::id).filter(id -> id != self && liveness.isUp(id));
    }
}
