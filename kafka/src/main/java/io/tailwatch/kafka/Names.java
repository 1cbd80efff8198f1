package io.tailwatch.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The user's own ids, as the state topic has them. Not thread-safe. */
final class Names {
    private record Name(String text, long notedNanos) {}

    private final Map<Long, Name> byId = new HashMap<>();
    private long prunedNanos = System.nanoTime();

    void note(String text) {
        long id = Ids.of(text);
        long now = System.nanoTime();
        if (Ids.mayBeHashed(id)) {
            byId.put(id, new Name(text, now));
        }
        if (now - prunedNanos > Duration.ofDays(1).toNanos()) {
            byId.values().removeIf(name -> now - name.notedNanos > StateTopic.RETENTION.toNanos());
            prunedNanos = now;
        }
    }

    boolean lacks(long id) {
        return Ids.mayBeHashed(id) && !byId.containsKey(id);
    }

    /** An id that came by another way than the sinks is its digits. */
    String of(long id) {
        Name name = byId.get(id);
        return name == null ? Long.toString(id) : name.text;
    }
}
