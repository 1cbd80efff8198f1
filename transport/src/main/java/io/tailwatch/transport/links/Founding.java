package io.tailwatch.transport.links;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Which founding of the cluster this server's history goes back to. Logs of two foundings have the same terms and
 * indexes, so servers that differ here exchange nothing. One with no history takes the first that it meets. Thread-safe.
 */
public final class Founding {
    /** A server that is refused dials again every second. */
    private static final long REMEMBERED_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final AtomicReference<@Nullable String> id;
    private final Map<Integer, Long> strangerMetAt = new ConcurrentSkipListMap<>();

    public Founding(@Nullable String id) {
        this.id = new AtomicReference<>(id);
    }

    public @Nullable String id() {
        return id.get();
    }

    /** False if this server already has another. */
    public boolean adopt(String offered) {
        return id.compareAndSet(null, offered) || offered.equals(id.get());
    }

    public Optional<String> problem() {
        long now = System.nanoTime();
        List<Integer> strangers = strangerMetAt.entrySet().stream()
                .filter(met -> now - met.getValue() < REMEMBERED_NANOS)
                .map(Map.Entry::getKey)
                .toList();
        return strangers.isEmpty()
                ? Optional.empty()
                : Optional.of("servers " + strangers + " have another history: the cluster was founded twice, and the"
                        + " two take nothing from each other. Stop the servers of the one that is not wanted, and"
                        + " start them with empty data folders");
    }

    /** Takes the other's founding if this server has none. */
    Optional<String> objectionTo(Hello other) {
        if (other.founding() == null || adopt(other.founding())) {
            return Optional.empty();
        }
        strangerMetAt.put(other.server(), System.nanoTime());
        return Optional.of("it has another history, from the founding " + other.founding() + " and not " + id());
    }
}
