package io.tailwatch.gateway.streams;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.FakeCluster;
import io.tailwatch.model.Schedule;
import io.tailwatch.runtime.Loop;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.Member;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each server's own limit is applied as its routes apply it, and news takes half a second. */
class StreamRoomTest {
    private static final int MOST = 6000;

    private record Server(int id, StreamRoom room, AtomicInteger places) {}

    private final SimulatedTime time = new SimulatedTime(1, Instant.ofEpochSecond(1000));
    private final Loop loop = time.newLoop("streams");
    private final Map<Integer, byte[]> told = new HashMap<>();
    private final Set<Integer> down = new HashSet<>();
    private final List<Server> servers = new ArrayList<>();

    /** A letter for each server's zone, or a dash. */
    private void start(String zones, int survived) {
        Member[] members = IntStream.range(0, zones.length())
                .mapToObj(id -> new Member(id, "a", 1, 2)
                        .inZone(zones.substring(id, id + 1).replace("-", "")))
                .toArray(Member[]::new);
        for (Member self : members) {
            var liveness = new FakeCluster(Schedule.WALL, members) {
                @Override
                public long nowMillis() {
                    return time.wall().millis();
                }

                @Override
                public boolean isUp(int server) {
                    return !down.contains(server);
                }

                @Override
                public void announce(String subject, byte[] value) {
                    loop.after(Duration.ofMillis(500), () -> told.put(self.id(), value));
                }

                @Override
                public Optional<byte[]> announced(int server, String subject) {
                    return Optional.ofNullable(told.get(server));
                }
            };
            var places = new AtomicInteger();
            var room = new StreamRoom(new Streams.Parts(time, loop, Schedule.WALL, liveness, null, null, null), places);
            room.begin(self.id(), MOST, () -> survived);
            servers.add(new Server(self.id(), room, places));
        }
        time.advance(Duration.ofSeconds(2));
    }

    /** For a second, each server that is up gets 2,000 new streams and 300 resumes. Gives the resumes that are left. */
    private int crowd(int resumes) {
        int left = resumes;
        for (int step = 0; step < 100; step++) {
            for (Server server : servers) {
                for (int i = 0; i < 23 && !down.contains(server.id) && server.places.get() < MOST; i++) {
                    if (i < 20 && server.room.left() > 0) {
                        server.places.incrementAndGet();
                    } else if (i >= 20 && left > 0) {
                        server.places.incrementAndGet();
                        server.room.noteResume();
                        left--;
                    }
                }
            }
            time.advance(Duration.ofMillis(10));
        }
        return left;
    }

    private int open() {
        return servers.stream()
                .filter(server -> !down.contains(server.id))
                .mapToInt(server -> server.places.get())
                .sum();
    }

    @ParameterizedTest
    @CsvSource({
        "-, 1, 0, 1",
        "--, 1, 0, 2",
        "---, 1, 1, 2",
        "-----, 1, 1, 4",
        "aabbcc, 1, 2, 4",
        "aaab, 1, 1, 3",
        "-----, 2, 2, 3",
        "---, 2, 1, 2"
    })
    void theSubscribersOfALostServerOrZoneAllFindRoomAheadOfACrowd(
            String zones, int survived, int lost, int serversWorth) {
        start(zones, survived);
        IntStream.range(0, 20).forEach(_ -> crowd(0));
        int admitted = open();
        assertThat(admitted).isBetween(serversWorth * MOST * 99 / 100, serversWorth * MOST);

        IntStream.range(0, lost).forEach(down::add);
        int waiting = admitted - open();
        for (int second = 0; second < 20; second++) {
            waiting = crowd(waiting);
        }

        assertThat(waiting).isZero();
    }

    @Test
    void newStreamsGetTheRoomOfThoseThatHaveResumedOrNeverDo() {
        start("---", 1);
        servers.forEach(server -> server.places.set(3000));
        time.advance(Duration.ofSeconds(2));
        StreamRoom room = servers.get(1).room;
        assertThat(room.left()).isEqualTo(3000);

        down.add(0);
        time.advance(Duration.ofSeconds(1));
        servers.get(2).places.addAndGet(2500);
        IntStream.range(0, 2500).forEach(_ -> servers.get(2).room.noteResume());
        time.advance(Duration.ofSeconds(2));
        assertThat(room.left()).isEqualTo(3000);

        time.advance(Duration.ofSeconds(60));
        assertThat(room.left()).isEqualTo(3500);
    }

    @Test
    void nothingIsKeptForTheStreamsOfAServerThatIsBack() {
        start("---", 1);
        servers.forEach(server -> server.places.set(3000));
        time.advance(Duration.ofSeconds(2));
        down.add(0);
        servers.getFirst().places.set(0);
        time.advance(Duration.ofSeconds(5));

        down.remove(0);
        time.advance(Duration.ofSeconds(1));

        assertThat(servers.get(1).room.left()).isEqualTo(6000);
    }

    @Test
    void onlyOneServerGivesOutTheLastPlace() {
        start("---", 1);
        servers.forEach(server -> server.places.set(2 * MOST / 3));
        servers.getFirst().places.decrementAndGet();
        time.advance(Duration.ofSeconds(3));

        servers.stream().filter(server -> server.room.left() > 0).forEach(server -> server.places.incrementAndGet());

        assertThat(open()).isEqualTo(2 * MOST);
    }
}
