package io.tailwatch.transport.detector;

import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Servers a millisecond apart, which all know at once who is down and what the others have announced. */
public final class SteppedNetwork {
    private static final Duration HOP = Duration.ofMillis(1);

    /** Messages to and from these are lost. */
    public final Set<Integer> down = new HashSet<>();

    /** The same, but their processes have not been seen to end. */
    public final Set<Integer> stalled = new HashSet<>();

    /** The same, but nobody has noticed yet. */
    public final Set<Integer> silent = new HashSet<>();

    /** Calls that are made on these topics take so much longer to arrive. */
    public final Map<Topic, Duration> delays = new EnumMap<>(Topic.class);

    /** Calls between different servers so far. */
    public final Map<Topic, Integer> calls = new EnumMap<>(Topic.class);

    public final Map<Topic, byte[]> lastRequests = new EnumMap<>(Topic.class);

    /** Between the sites, if there are any. A server's site is its id mod 3. */
    public long siteRoundTripMillis;

    public final List<Member> members;
    public final List<End> ends;
    private final List<Runnable> verdictListeners = new ArrayList<>();
    private final Map<String, List<Runnable>> announcementListeners = new HashMap<>();
    private final Platform platform;
    private final Loop wire;
    private final Map<Integer, Long> stalledSinceMillis = new HashMap<>();

    public SteppedNetwork(Platform platform, int servers) {
        this(platform, servers, _ -> "");
    }

    public SteppedNetwork(Platform platform, int servers, IntFunction<String> zoneOf) {
        this.platform = platform;
        wire = platform.newLoop("wire");
        members = IntStream.range(0, servers)
                .mapToObj(id -> new Member(id, "server-" + id, 1, 2, zoneOf.apply(id)))
                .toList();
        ends = IntStream.range(0, servers).mapToObj(End::new).toList();
    }

    /** As a failure detector does when it has found a server to be down, or up. */
    public void tellVerdicts() {
        verdictListeners.forEach(Runnable::run);
    }

    public final class End implements Peers, Liveness {
        private final int self;
        private final Map<Topic, Handler> handlers = new EnumMap<>(Topic.class);
        private final Map<String, byte[]> announced = new HashMap<>();

        End(int self) {
            this.self = self;
        }

        @Override
        public int self() {
            return self;
        }

        @Override
        public void serve(Topic topic, Handler handler) {
            handlers.put(topic, handler);
        }

        @Override
        public CompletableFuture<byte[]> call(int server, Topic topic, byte[] request, Duration timeout) {
            calls.merge(topic, server == self ? 0 : 1, Integer::sum);
            lastRequests.put(topic, request);
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            wire.after(timeout, () -> reply.completeExceptionally(new TimeoutException()));
            send(server, HOP.plus(delays.getOrDefault(topic, Duration.ZERO)), () -> {
                var _ = Objects.requireNonNull(ends.get(server).handlers.get(topic))
                        .handle(self, request)
                        .whenComplete((bytes, failure) -> send(server, HOP, () -> {
                            var _ = failure == null ? reply.complete(bytes) : reply.completeExceptionally(failure);
                        }));
            });
            return reply;
        }

        private void send(int other, Duration delay, Runnable arrival) {
            if (isUp(self) && isUp(other) && !silent.contains(self) && !silent.contains(other)) {
                wire.after(delay.plusMillis(distanceMillis(other) / 2), arrival);
            }
        }

        @Override
        public List<Member> members() {
            return members;
        }

        @Override
        public void setMembers(long version, List<Member> changed) {}

        @Override
        public boolean hasMajority() {
            return isUp(self);
        }

        @Override
        public boolean isUp(int server) {
            return !down.contains(server) && !stalled.contains(server);
        }

        @Override
        public void onVerdict(Runnable listener) {
            verdictListeners.add(listener);
        }

        @Override
        public long distanceMillis(int server) {
            return server % 3 == self % 3 ? 0 : siteRoundTripMillis;
        }

        @Override
        public boolean hasEnded(int server) {
            return down.contains(server);
        }

        /** A stall counts from when it is first asked about. */
        @Override
        public long awayMillis(int server) {
            stalledSinceMillis.keySet().retainAll(stalled);
            return stalled.contains(server)
                    ? nowMillis() - stalledSinceMillis.computeIfAbsent(server, _ -> nowMillis())
                    : Liveness.super.awayMillis(server);
        }

        @Override
        public long nowMillis() {
            return platform.wall().millis();
        }

        @Override
        public void announce(String subject, byte[] value) {
            if (isUp(self) && !Arrays.equals(announced.put(subject, value), value)) {
                announcementListeners.getOrDefault(subject, List.of()).forEach(Runnable::run);
            }
        }

        @Override
        public void onAnnouncement(String subject, Runnable listener) {
            announcementListeners
                    .computeIfAbsent(subject, _ -> new ArrayList<>())
                    .add(listener);
        }

        @Override
        public Optional<byte[]> announced(int server, String subject) {
            return Optional.ofNullable(ends.get(server).announced.get(subject));
        }
    }
}
