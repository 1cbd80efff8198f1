package io.tailwatch.server.drain;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.SoleVoter;
import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Membership;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.model.Schedule;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Drain.Work;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Of three servers, 0 and 1 are retiring. */
class DrainerTest {
    private static final List<Member> MEMBERS =
            IntStream.range(0, 3).mapToObj(id -> new Member(id, "host", 0, 0)).toList();
    private static final ClusterState STATE = new ClusterState(
            -1,
            -1,
            0,
            -1,
            List.of(),
            null,
            new Membership(0, MEMBERS, Set.of(0, 1), Set.of()),
            Generations.FIRST,
            Tenure.FOUNDER);

    private final SimulatedTime time = new SimulatedTime(1, Instant.EPOCH);
    private final Set<Integer> up = new HashSet<>(Set.of(0, 1, 2));
    private final Map<String, byte[]> board = new HashMap<>();
    private int clientMoves;

    @BeforeEach
    void start() {
        for (int self = 0; self < 2; self++) {
            var view = new View(self);
            new Drainer(new Drainer.Parts(
                            self,
                            1,
                            time,
                            view,
                            new SoleVoter(self, 2),
                            new TickClock(Schedule.WALL, view),
                            () -> STATE,
                            () -> false,
                            () -> false,
                            () -> false,
                            () -> false,
                            () -> {
                                clientMoves++;
                                return CompletableFuture.completedFuture(null);
                            }))
                    .start();
        }
        assertBothGiveUp(Work.values());
    }

    @Test
    void retiringServersTakeClientsWhileNoOtherDoes() {
        up.remove(2);
        assertBothGiveUp(Work.LEADS, Work.REGION, Work.REPLICAS);
        assertThat(clientMoves).isEqualTo(2);

        up.add(2);
        assertBothGiveUp(Work.values());
        assertThat(clientMoves).isEqualTo(4);
    }

    @Test
    void alsoWhileTheOtherIsStopping() {
        new Drain(Drain.Cause.STOPPING, Set.of(Work.CLIENTS)).announce(new View(2));
        assertBothGiveUp(Work.LEADS, Work.REGION, Work.REPLICAS);
    }

    @Test
    void butNotWithoutAMajority() {
        up.clear();
        assertBothGiveUp(Work.values());
    }

    private void assertBothGiveUp(Work... work) {
        time.advance(Duration.ofSeconds(1));
        for (int server = 0; server < 2; server++) {
            assertThat(Drain.of(new View(server), server)).isEqualTo(new Drain(Drain.Cause.RETIRING, Set.of(work)));
        }
    }

    private final class View implements Liveness {
        private final int self;

        View(int self) {
            this.self = self;
        }

        @Override
        public List<Member> members() {
            return MEMBERS;
        }

        @Override
        public void setMembers(long version, List<Member> members) {}

        @Override
        public boolean hasMajority() {
            return isUp(self);
        }

        @Override
        public boolean isUp(int server) {
            return up.contains(server);
        }

        @Override
        public long nowMillis() {
            return time.wall().millis();
        }

        @Override
        public void announce(String subject, byte[] value) {
            board.put(self + subject, value);
        }

        @Override
        public Optional<byte[]> announced(int server, String subject) {
            return Optional.ofNullable(board.get(server + subject));
        }
    }
}
