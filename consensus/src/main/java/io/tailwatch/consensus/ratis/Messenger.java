package io.tailwatch.consensus.ratis;

import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.Futures;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.NotSentException;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/** Requests between replicas. Each starts with one byte for its kind and four for its group. */
final class Messenger {
    /** The order is part of the wire format. */
    enum Kind {
        HELLO(Topic.REPLICAS, 500),
        STATUS(Topic.REPLICAS, 150),
        APPEND(Topic.REPLICAS, 3_000),
        VOTE(Topic.REPLICAS, 1_000),
        CAMPAIGN(Topic.REPLICAS, 1_000),
        GIVE_SNAPSHOT(Topic.REPLICA_SEEDS, 10_000),
        FETCH_SNAPSHOT(Topic.REPLICA_SEEDS, 10_000),
        ROLL_CALL(Topic.REPLICAS, 1_000),
        SPARE_TIME(Topic.REPLICAS, 150);

        private final Topic topic;
        private final Duration timeout;

        Kind(Topic topic, int timeoutMillis) {
            this.topic = topic;
            this.timeout = Duration.ofMillis(timeoutMillis);
        }
    }

    /** Which of a leader's or candidate's requests a server may send while it stands aside. */
    interface AsideRule {
        boolean allows(boolean isAppend, int group, int to);
    }

    /** The reply of a server that will not act on the request now. */
    static final byte[] REFUSED = {};

    static final int HEADER = 5;
    private static final Kind[] KINDS = Kind.values();

    private final Peers peers;

    private final Liveness liveness;

    private final AsideRule asideRule;

    Messenger(Peers peers, Liveness liveness, AsideRule asideRule) {
        this.asideRule = asideRule;
        this.liveness = liveness;
        this.peers = peers;
    }

    static Kind kind(byte[] request) {
        return KINDS[request[0]];
    }

    static int group(byte[] request) {
        return ByteBuffer.wrap(request).getInt(1);
    }

    /** Parses without copying the entries, which keep pointing into {@code bytes}. */
    static <T> T parse(Parser<T> parser, byte[] bytes, int from) throws IOException {
        CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes, from, bytes.length - from)
                .newCodedInput();
        in.enableAliasing(true);
        return parser.parseFrom(in);
    }

    /** The message after {@code room} free bytes. */
    static byte[] serialize(int room, MessageLite message) {
        int size = message.getSerializedSize();
        byte[] bytes = new byte[room + size];
        try {
            message.writeTo(CodedOutputStream.newInstance(bytes, room, size));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes;
    }

    CompletableFuture<byte[]> send(int server, Kind kind, int group, MessageLite message) {
        return call(server, kind, kind.topic, group, serialize(HEADER, message));
    }

    /** An append of old entries, which must not hold up saves and new ones on their link. */
    CompletableFuture<byte[]> sendBacklog(int server, int group, MessageLite append) {
        return call(server, Kind.APPEND, Topic.REPLICA_SEEDS, group, serialize(HEADER, append));
    }

    CompletableFuture<byte[]> send(int server, Kind kind, int group, byte[] body) {
        return call(
                server,
                kind,
                kind.topic,
                group,
                ByteBuffer.allocate(HEADER + body.length).put(HEADER, body).array());
    }

    /** Asks several servers at once. Those that refuse or do not answer in time are left out. */
    <T> CompletableFuture<Map<Integer, T>> survey(Collection<Integer> servers, Kind kind, int group, Class<T> type) {
        return survey(servers, kind, group, type, new ConcurrentHashMap<>(), () -> {});
    }

    /** The same, for one who may not need them all. The listener is run on any thread, when an answer has been added. */
    <T> CompletableFuture<Map<Integer, T>> survey(
            Collection<Integer> servers,
            Kind kind,
            int group,
            Class<T> type,
            ConcurrentMap<Integer, T> answers,
            Runnable onAnswer) {
        CompletableFuture<?>[] calls = servers.stream()
                .filter(server -> server != peers.self())
                .map(server -> Futures.after(send(server, kind, group, new byte[0]), (reply, failure) -> {
                    if (failure == null && reply.length > 0) {
                        answers.put(server, Json.read(reply, type));
                        onAnswer.run();
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(calls).handle((_, _) -> answers);
    }

    private CompletableFuture<byte[]> call(int server, Kind kind, Topic topic, int group, byte[] request) {
        boolean mayLead = liveness.hasMajority()
                || (liveness.standsAside(peers.self()) && asideRule.allows(kind == Kind.APPEND, group, server));
        if ((kind == Kind.APPEND || kind == Kind.VOTE) && !mayLead) {
            return CompletableFuture.failedFuture(new NotSentException("this server has no majority"));
        }
        ByteBuffer.wrap(request).put((byte) Arrays.binarySearch(KINDS, kind)).putInt(group);
        // Or a distant server's answers would all come too late.
        Duration timeout = kind.timeout.plusMillis(2 * liveness.roundTripMillis(server));
        return peers.call(server, topic, request, timeout);
    }
}
