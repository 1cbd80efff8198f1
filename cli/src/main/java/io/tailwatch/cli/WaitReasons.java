package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** While a command waits long, passes on each of the cluster's problems once. */
final class WaitReasons {
    static final Duration PAUSE = Duration.ofSeconds(12);

    private final LongSupplier nanos;
    private final Consumer<String> out;
    private final Set<String> told = new HashSet<>();
    private long toldNanos;

    WaitReasons(LongSupplier nanos, Consumer<String> out) {
        this.nanos = nanos;
        this.out = out;
        toldNanos = nanos.getAsLong();
    }

    void tell(JsonNode status) {
        if (nanos.getAsLong() - toldNanos >= PAUSE.toNanos()) {
            toldNanos = nanos.getAsLong();
            status.path("problems")
                    .valueStream()
                    .map(JsonNode::asText)
                    .filter(told::add)
                    .forEach(line -> out.accept("Still waiting: " + line));
        }
    }
}
