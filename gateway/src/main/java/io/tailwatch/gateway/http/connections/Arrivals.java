package io.tailwatch.gateway.http.connections;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Connections that wait for their handshake, before which nothing tells a sender from a subscriber. Addresses take
 * turns, and the newest connection goes first. So a crowd that is already waiting holds up nobody who comes later.
 */
final class Arrivals<T> {
    /** The last address is next, and so is its last connection. */
    private final SequencedMap<InetAddress, Deque<T>> byAddress = new LinkedHashMap<>();

    void add(Channel connection, T waiter) {
        InetAddress address = connection.remoteAddress() instanceof InetSocketAddress from
                ? from.getAddress()
                : InetAddress.getLoopbackAddress();
        byAddress.computeIfAbsent(address, _ -> new ArrayDeque<>(1)).addLast(waiter);
    }

    boolean isEmpty() {
        return byAddress.isEmpty();
    }

    T take() {
        Map.Entry<InetAddress, Deque<T>> next = byAddress.pollLastEntry();
        T waiter = next.getValue().removeLast();
        if (!next.getValue().isEmpty()) {
            byAddress.putFirst(next.getKey(), next.getValue());
        }
        return waiter;
    }
}
