package io.tailwatch.transport.detector;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;

/** The values that servers send along with their heartbeats, and pass on for each other. Thread-safe. */
final class Announcements {
    private record Key(int server, String subject) {}

    /**
     * @param version rises with each change during one run of its server
     * @param count this server's {@link #count()} when it learnt the value
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Value(long version, long count, byte[] bytes) {}

    private final int self;
    private final Map<Integer, Long> runs = new ConcurrentHashMap<>();
    private final Map<Key, Value> values = new ConcurrentHashMap<>();
    private final SequencedSet<Key> byCount = new LinkedHashSet<>();
    private final Map<String, Runnable> listeners = new HashMap<>();
    private long count;
    private volatile long urgent;

    Announcements(int self, long run) {
        this.self = self;
        runs.put(self, run);
    }

    synchronized void listen(String subject, Runnable listener) {
        listeners.merge(subject, listener, (first, next) -> () -> {
            first.run();
            next.run();
        });
    }

    synchronized long count() {
        return count;
    }

    /** Counts this server's changes that every peer should hear of at once. */
    long urgent() {
        return urgent;
    }

    synchronized void say(String subject, byte[] bytes, boolean isUrgent) {
        if (!Arrays.equals(bytes, announced(self, subject).orElse(null))) {
            put(new Key(self, subject), count + 1, bytes.clone());
            urgent += isUrgent ? 1 : 0;
        }
    }

    Optional<byte[]> announced(int server, String subject) {
        Value value = values.get(new Key(server, subject));
        return value == null ? Optional.empty() : Optional.of(value.bytes());
    }

    /** Only a server's own beat can say which of its runs is the latest. */
    synchronized void restarted(int server, long run) {
        runs.put(server, run);
        byCount.removeIf(key -> key.server() == server && values.remove(key) != null);
    }

    /** What has been learnt after that count: from every server but the receiver, or only from this one. */
    synchronized byte[] write(long after, int receiver, boolean ownOnly) {
        var out = new ByteWriter(256);
        for (Key key : byCount.reversed()) {
            Value value = values.get(key);
            if (value == null || value.count() <= after) {
                break;
            }
            if (ownOnly ? key.server() == self : key.server() != receiver) {
                out.unsigned(key.server()).unsigned(runs.getOrDefault(key.server(), 0L));
                out.text(key.subject()).unsigned(value.version()).block(value.bytes());
            }
        }
        return out.toArray();
    }

    synchronized void read(byte[] news) {
        for (var in = new ByteReader(news); in.hasMore(); ) {
            int server = in.unsignedInt();
            boolean current = in.unsigned() == runs.getOrDefault(server, 0L);
            Key key = new Key(server, in.text());
            long version = in.unsigned();
            byte[] bytes = in.block();
            Value known = values.get(key);
            if (current && (known == null || known.version() < version)) {
                put(key, version, bytes);
            }
        }
    }

    private void put(Key key, long version, byte[] bytes) {
        values.put(key, new Value(version, ++count, bytes));
        byCount.addLast(key);
        listeners.getOrDefault(key.subject(), () -> {}).run();
    }
}
