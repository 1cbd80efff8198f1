package io.tailwatch.transport;

import io.tailwatch.simulation.world.Jvm;
import io.tailwatch.simulation.world.SimulatedLoop;
import io.tailwatch.simulation.world.Wires;
import io.tailwatch.simulation.world.World;
import io.tailwatch.transport.detector.DetectorTimes;
import io.tailwatch.transport.detector.FailureDetector;
import io.tailwatch.transport.detector.NoteLinks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Stands in for {@code Network}: one process's connections, which fail as TCP's do, and its real failure detector. */
public final class SimulatedPeers implements Peers, NoteLinks {
    /** It leads to one process, and stays open after that has gone until this end is told. */
    private record Line(SimulatedPeers peer, long openedNanos) {}

    private record Call(int server, Line line, long deadlineNanos, CompletableFuture<byte[]> reply) {}

    private static final double CONNECT_TIMEOUT_MILLIS = 1000;
    private static final double COPIED_SHARE = 0.3;

    private final Jvm jvm;
    private final World world;
    private final Wires wires;
    private final Map<Integer, SimulatedPeers> everyone;
    private final SimulatedLoop thread;
    private final Handlers handlers;
    private final FailureDetector detector;
    private final Map<Integer, Line> lines = new HashMap<>();
    private final List<Call> calls = new ArrayList<>();

    /** @param everyone each server's newest process, which this one joins */
    public SimulatedPeers(
            Jvm jvm,
            Wires wires,
            Map<Integer, SimulatedPeers> everyone,
            ClusterConfig config,
            MemberList members,
            Consumer<MemberList> save) {
        this.jvm = jvm;
        this.wires = wires;
        this.everyone = everyone;
        world = jvm.world;
        thread = jvm.newLoop("network");
        handlers = new Handlers(self());
        detector = FailureDetector.start(
                jvm,
                thread,
                new FailureDetector.Setup(
                        self(), !config.schedule().manual(), config.shardReplicas(), members, save, this));
        everyone.put(self(), this);
        thread.every(Duration.ofMillis(50), this::expire);
        jvm.onEnd(() -> everyone.values().forEach(other -> other.reset(other.lines.get(self()))));
    }

    public Liveness liveness() {
        return detector;
    }

    @Override
    public int self() {
        return jvm.host.id;
    }

    @Override
    public void serve(Topic topic, Handler handler) {
        handlers.put(topic, handler);
    }

    @Override
    public CompletableFuture<byte[]> call(int server, Topic topic, byte[] request, Duration timeout) {
        if (jvm.host.staleViews > 0 && (topic == Topic.CONTROL_FOLLOW || topic == Topic.CONTROL_SNAPSHOT)) {
            return CompletableFuture.failedFuture(new NotSentException("no news of the control log gets here"));
        }
        Line line = server == self() ? null : lineTo(server);
        CompletableFuture<byte[]> reply =
                server == self() ? handlers.handle(server, topic, request) : new CompletableFuture<>();
        if (line != null) {
            send(line, topic, request, reply);
        } else if (server != self()) {
            double longest = refuses(server) ? 1 : Math.min(CONNECT_TIMEOUT_MILLIS, (double) timeout.toMillis());
            thread.later(
                    world.between(0.1, longest),
                    () -> reply.completeExceptionally(new NotSentException("server " + server + " cannot be reached")));
            return reply;
        }
        calls.add(new Call(server, line, world.nanos() + timeout.toNanos(), reply));
        return reply;
    }

    /** While messages are being held up, some calls are made twice, as by a detour. */
    @Override
    public CompletableFuture<byte[]> callRepeatable(
            int server, Topic topic, byte[] request, Duration timeout, Runnable beforeCopy) {
        CompletableFuture<byte[]> reply = call(server, topic, request, timeout);
        Line line = lines.get(server);
        if (line != null && wires.delayedShare > 0 && world.chance(COPIED_SHARE)) {
            thread.later(world.spread(1, 100), () -> {
                if (!reply.isDone()) {
                    beforeCopy.run();
                    send(line, topic, request, reply);
                }
            });
        }
        return reply;
    }

    @Override
    public void suspect(int server) {
        thread.execute(() -> detector.doubt(server));
    }

    @Override
    public void send(int server, byte[] note) {
        Line line = lineTo(server);
        if (line != null && !wires.loses()) {
            deliver(line, () -> line.peer.detector.receive(self(), note));
        }
    }

    @Override
    public boolean refuses(int server) {
        SimulatedPeers peer = everyone.get(server);
        return peer != null && !peer.jvm.isAlive() && peer.jvm.host.powered && wires.joins(self(), server);
    }

    @Override
    public void redial(int server) {
        Line line = lines.get(server);
        if (line != null && world.nanos() - line.openedNanos > DetectorTimes.LEASE) {
            close(line);
        }
    }

    private Line lineTo(int server) {
        Line line = lines.get(server);
        SimulatedPeers peer = line == null ? everyone.get(server) : null;
        if (peer != null
                && peer.jvm.isAwake()
                && wires.joins(self(), server)
                && detector.members().stream().anyMatch(member -> member.id() == server)) {
            line = new Line(peer, world.nanos());
            lines.put(server, line);
        }
        return line;
    }

    private void send(Line line, Topic topic, byte[] request, CompletableFuture<byte[]> reply) {
        SimulatedPeers peer = line.peer;
        world.addToDigest(Arrays.hashCode(request));
        if (wires.loses()) {
            thread.later(world.spread(1, 500), () -> close(line));
            return;
        }
        deliver(line, () -> {
            var _ = peer.handlers.handle(self(), topic, request).whenComplete((answer, failure) -> {
                if (wires.loses()) {
                    thread.later(world.spread(1, 500), () -> close(line));
                } else {
                    wires.carry(peer.self(), self(), () -> thread.arrive(() -> receive(line, reply, answer, failure)));
                }
            });
        });
    }

    private void deliver(Line line, Runnable handling) {
        wires.carry(self(), line.peer.self(), () -> {
            if (line.peer.jvm.isAlive()) {
                line.peer.thread.arrive(handling);
            } else {
                reset(line);
            }
        });
    }

    private void receive(Line line, CompletableFuture<byte[]> reply, byte[] answer, Throwable failure) {
        world.addToDigest(Arrays.hashCode(answer));
        if (line.equals(lines.get(line.peer.self()))) {
            detector.answered(line.peer.self());
            var _ = failure == null ? reply.complete(answer) : reply.completeExceptionally(failure);
        }
    }

    /** A machine without power says nothing. */
    private void reset(Line line) {
        if (line != null && line.peer.jvm.host.powered) {
            wires.carry(line.peer.self(), self(), () -> thread.arrive(() -> close(line)));
        }
    }

    private void close(Line line) {
        if (lines.remove(line.peer.self(), line)) {
            detector.doubt(line.peer.self());
            for (Call call : List.copyOf(calls)) {
                if (line.equals(call.line)) {
                    call.reply.completeExceptionally(new CallFailedException("the connection broke", null));
                }
            }
        }
    }

    private void expire() {
        calls.removeIf(call -> call.reply.isDone());
        for (int i = 0; i < calls.size(); i++) {
            Call call = calls.get(i);
            if (call.deadlineNanos <= world.nanos()) {
                detector.doubt(call.server);
                call.reply.completeExceptionally(new TimeoutException());
            }
        }
    }
}
