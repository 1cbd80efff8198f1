package io.tailwatch.net;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** The values that servers send along with their heartbeats. Thread-safe. */
final class Announcements {
    private record Said(byte[] encoded, Map<String, byte[]> bySubject) {}

    private static final Said NOTHING = new Said(new byte[0], Map.of());

    private final int self;
    private final Map<Integer, Said> byServer = new ConcurrentHashMap<>();
    private long news;

    Announcements(int self) {
        this.self = self;
    }

    /** Counts the changes that peers should hear of at their next turn. */
    synchronized long news() {
        return news;
    }

    synchronized void announce(String subject, byte[] value) {
        if (!Arrays.equals(value, announced(self, subject).orElse(null))) {
            mention(subject, value);
            news++;
        }
    }

    synchronized void mention(String subject, byte[] value) {
        var bySubject = new TreeMap<>(byServer.getOrDefault(self, NOTHING).bySubject());
        bySubject.put(subject, value.clone());
        var out = new ByteWriter(256);
        bySubject.forEach((name, bytes) -> out.text(name).block(bytes));
        byServer.put(self, new Said(out.toArray(), bySubject));
    }

    byte[] own() {
        return byServer.getOrDefault(self, NOTHING).encoded();
    }

    void heard(int server, byte[] encoded) {
        if (!Arrays.equals(encoded, byServer.getOrDefault(server, NOTHING).encoded())) {
            var bySubject = new HashMap<String, byte[]>();
            for (var in = new ByteReader(encoded); in.hasMore(); ) {
                bySubject.put(in.text(), in.block());
            }
            byServer.put(server, new Said(encoded, bySubject));
        }
    }

    Optional<byte[]> announced(int server, String subject) {
        return Optional.ofNullable(
                byServer.getOrDefault(server, NOTHING).bySubject().get(subject));
    }
}
