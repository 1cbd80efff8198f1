package io.tailwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Machine;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.net.ClusterConfig;
import io.tailwatch.net.Liveness;
import io.tailwatch.net.LocalNetworks;
import io.tailwatch.net.Member;
import io.tailwatch.net.Peers;
import io.tailwatch.net.Topic;
import io.tailwatch.paths.Scratch;
import io.tailwatch.runtime.SimulatedTime;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class UnexpectedFailuresTest {
    enum Place {
        FINDING_THE_LEADER,
        CALLING,
        READING_THE_REPLY,
        PROPOSING,
        READING_THE_VERDICTS
    }

    private static final byte[] GARBAGE = {-1};

    /** More bytes than a shard lets wait meet a failure, so a leak would refuse the later requests. */
    @ParameterizedTest
    @EnumSource
    void costNoPositionAndNoBudget(Place place) throws Exception {
        var server = new LoneServer(place);
        try (ShardedLog log = server.log) {
            for (int request = 0; request < 12; request++) {
                server.failures.set(1);
                long[] vehicles = LongStream.range(0, 60_000)
                        .map(id -> (id * 0x9E3779B97F4A7C15L) >>> 1)
                        .toArray();
                byte[] outcomes =
                        log.save(request, vehicles, new long[vehicles.length]).get(5, TimeUnit.SECONDS);
                assertThat(outcomes).containsOnly(Outcome.ACCEPTED.code());
            }
        }
    }

    private static final class LoneServer implements Peers, Liveness, Groups {
        final AtomicInteger failures = new AtomicInteger();
        final ClusterConfig config = LocalNetworks.config(1, 1, 6, Schedule.MANUAL);
        final Map<Topic, Handler> handlers = new EnumMap<>(Topic.class);
        final ShardedLog log;
        final Machine machine;
        final Place place;
        long index;

        LoneServer(Place place) {
            this.place = place;
            log = new ShardedLog(
                    config,
                    Town.ROADS,
                    new SimulatedTime(1, Instant.EPOCH),
                    this,
                    this,
                    this,
                    new LogCluster.Ticks(),
                    () -> new Room.Disk(LogCluster.DISK_BYTES, LogCluster.DISK_BYTES),
                    _ -> Scratch.NONE);
            machine = log.newMachine(0);
            log.start();
        }

        private boolean fails(Place here) {
            return here == place && failures.getAndDecrement() > 0;
        }

        private void pass(Place here) {
            if (fails(here)) {
                throw new IllegalStateException("a planted failure");
            }
        }

        @Override
        public CompletableFuture<byte[]> call(int server, Topic topic, byte[] request, Duration timeout) {
            pass(Place.CALLING);
            return Objects.requireNonNull(handlers.get(topic))
                    .handle(0, request)
                    .thenApply(reply -> fails(Place.READING_THE_REPLY) ? GARBAGE : reply);
        }

        @Override
        public CompletableFuture<byte[]> propose(int group, byte[] entry) {
            pass(Place.PROPOSING);
            byte[] reply = machine.apply(index++, ByteBuffer.wrap(entry));
            return CompletableFuture.completedFuture(fails(Place.READING_THE_VERDICTS) ? GARBAGE : reply);
        }

        @Override
        public OptionalInt leader(int group) {
            pass(Place.FINDING_THE_LEADER);
            return OptionalInt.of(0);
        }

        @Override
        public boolean leads(int group) {
            return true;
        }

        @Override
        public List<Integer> replicas(int group) {
            return List.of(0);
        }

        @Override
        public List<String> problems() {
            return List.of();
        }

        @Override
        public int self() {
            return 0;
        }

        @Override
        public void serve(Topic topic, Handler handler) {
            handlers.put(topic, handler);
        }

        @Override
        public List<Member> members() {
            return config.members();
        }

        @Override
        public void setMembers(long version, List<Member> members) {}

        @Override
        public boolean hasMajority() {
            return true;
        }

        @Override
        public boolean isUp(int server) {
            return true;
        }

        @Override
        public long nowMillis() {
            return System.currentTimeMillis();
        }

        @Override
        public void announce(String subject, byte[] value) {}

        @Override
        public Optional<byte[]> announced(int server, String subject) {
            return Optional.empty();
        }
    }
}
