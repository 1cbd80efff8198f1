package io.tailwatch.control;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.Machine;
import io.tailwatch.model.Schedule;
import io.tailwatch.runtime.Loop;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/** Four servers' control packages in simulated time. The first three vote, and a proposal commits at once. */
final class SimulatedControl {
    private static final Duration HOP = Duration.ofMillis(1);

    final SimulatedTime time = new SimulatedTime(1, Instant.ofEpochSecond(1000));
    private final Loop network = time.newLoop("network");
    private final List<Machine> voters = new ArrayList<>();
    final List<Server> servers = IntStream.range(0, 4).mapToObj(Server::new).toList();
    int leader;

    /** Whether the leader has lost its voters, and does not know it yet. */
    boolean deposed;

    /** While this is set, proposals take effect and get no reply. */
    boolean losesReplies;

    long bytesLogged;

    /** Apart from the leap that begins each entry. */
    long commandsLogged;

    private long index;
    private long term = 1;

    /** The last entry that a restore has kept. */
    private long restoredAt = Long.MAX_VALUE;

    private Machine unrestored;

    SimulatedControl() {
        servers.subList(0, 3).forEach(server -> voters.add(server.control.newMachine()));
        servers.forEach(server -> server.control.start());
    }

    long entries() {
        return index;
    }

    Machine voter(int id) {
        return voters.get(id);
    }

    /** Its server stays up, and is still listed as a voter. */
    void stopLastVoter() {
        voters.removeLast();
    }

    /** The voters go on in a new term from a state that they had at that entry. */
    void restore(long entry, ControlState state) {
        term++;
        index = entry;
        restoredAt = entry;
        voters.forEach(voter -> voter.restore(new Machine.Checkpoint(entry, state.snapshot())));
    }

    /** That voter's disk was not restored. It keeps a state from an entry that the group has given up, and hears of no other. */
    void leaveUnrestored(int id, ControlState lost) {
        LogPlace place = new LogPlace(term, index + 10);
        servers.get(id).unrestoredAt = place;
        unrestored = voters.get(id);
        restoredAt = index;
        term++;
        unrestored.restore(new Machine.Checkpoint(place.index(), lost.snapshot()));
    }

    void advanceMillis(long millis) {
        time.advance(Duration.ofMillis(millis));
    }

    <T> T await(CompletableFuture<T> future) {
        return time.await(future, Duration.ofSeconds(20));
    }

    final class Server implements Peers, Liveness, Groups {
        final int id;
        final Control control;
        final QueryBook book;
        final Map<Topic, Handler> handlers = new EnumMap<>(Topic.class);
        boolean up = true;
        boolean doubtsTime;
        int hurries;
        QueryLimit limit = QueryLimit.NONE;

        /** While this is set, its proposals wait here. */
        List<Runnable> heldProposals;

        /** While this is set, its calls for news are lost. */
        boolean hearsNoNews;

        private LogPlace unrestoredAt;

        Server(int id) {
            this.id = id;
            control = new Control(time, AppliedLog.config(Schedule.WALL), this, this, this);
            book = new ReplicatedQueryBook(time, Schedule.WALL, this, control, () -> limit);
        }

        @Override
        public void hurry(int group) {
            hurries++;
        }

        @Override
        public boolean mayBeAhead() {
            return doubtsTime;
        }

        @Override
        public int self() {
            return id;
        }

        @Override
        public void serve(Topic topic, Handler handler) {
            handlers.put(topic, handler);
        }

        @Override
        public CompletableFuture<byte[]> call(int server, Topic topic, byte[] request, Duration timeout) {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            Server other = servers.get(server);
            Runnable deliver = () -> {
                var _ = other.handlers
                        .get(topic)
                        .handle(id, request)
                        .thenAccept(answer -> network.after(HOP, () -> {
                            if (up && other.up && !(losesReplies && topic == Topic.CONTROL_PROPOSE)) {
                                reply.complete(answer);
                            }
                        }));
            };
            if (heldProposals != null && topic == Topic.CONTROL_PROPOSE) {
                heldProposals.add(deliver);
            } else if (!hearsNoNews || topic != Topic.CONTROL_FOLLOW) {
                network.after(HOP, deliver);
            }
            network.after(timeout, () -> reply.completeExceptionally(new TimeoutException()));
            return reply;
        }

        @Override
        public CompletableFuture<byte[]> propose(int group, byte[] entry) {
            if (!leads(group)) {
                return CompletableFuture.failedFuture(new NotProposedException("not the leader"));
            }
            if (deposed) {
                return new CompletableFuture<>();
            }
            index++;
            bytesLogged += entry.length;
            commandsLogged += ControlEntry.split(entry).size() - 1;
            List<byte[]> replies = voters.stream()
                    .map(voter -> voter.equals(unrestored) ? new byte[0] : voter.apply(index, ByteBuffer.wrap(entry)))
                    .toList();
            return CompletableFuture.completedFuture(replies.get(id));
        }

        @Override
        public boolean leads(int group) {
            return leader == id;
        }

        @Override
        public OptionalInt leader(int group) {
            return OptionalInt.of(leader);
        }

        @Override
        public List<Integer> replicas(int group) {
            return List.of(0, 1, 2);
        }

        @Override
        public LogPlace applied(int group) {
            return unrestoredAt != null ? unrestoredAt : new LogPlace(term, index);
        }

        @Override
        public boolean wasUndone(int group, LogPlace place) {
            return unrestoredAt == null && place.term() < term && place.index() > restoredAt;
        }

        @Override
        public boolean hasQuorum(int group) {
            return true;
        }

        @Override
        public List<String> problems() {
            return List.of();
        }

        @Override
        public List<Member> members() {
            return AppliedLog.MEMBERS;
        }

        @Override
        public void setMembers(long version, List<Member> members) {}

        @Override
        public boolean hasMajority() {
            return up;
        }

        @Override
        public boolean isUp(int server) {
            return up && servers.get(server).up;
        }

        @Override
        public long nowMillis() {
            return time.wall().millis();
        }

        @Override
        public void announce(String subject, byte[] value) {}

        @Override
        public Optional<byte[]> announced(int server, String subject) {
            return Optional.empty();
        }
    }
}
