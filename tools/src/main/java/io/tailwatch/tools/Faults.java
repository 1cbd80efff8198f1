package io.tailwatch.tools;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Breaches of the contract that a check has seen: how many, and the first few in words. Thread-safe. */
public final class Faults {
    private static final int MAX_EXAMPLES = 10;

    private final List<String> examples = new ArrayList<>();
    private long count;

    public synchronized void add(Supplier<String> description) {
        if (count++ < MAX_EXAMPLES) {
            examples.add(description.get());
        }
    }

    public synchronized long count() {
        return count;
    }

    public synchronized List<String> examples() {
        return List.copyOf(examples);
    }

    public synchronized String verdict() {
        return count == 0 ? "no fault" : "FAULTS: " + count;
    }
}
