package io.tailwatch.tools;

import io.tailwatch.client.Receipt;
import io.tailwatch.model.Outcome;
import java.util.Arrays;
import java.util.stream.Collectors;

/** How many positions met each outcome. Thread-safe. */
public final class OutcomeCounts {
    private final long[] counts = new long[Outcome.values().length];

    public synchronized void add(Receipt receipt) {
        for (byte code : receipt.codes()) {
            counts[code]++;
        }
    }

    public synchronized void add(Outcome outcome, long count) {
        counts[outcome.code()] += count;
    }

    public synchronized void add(OutcomeCounts others) {
        for (Outcome outcome : Outcome.values()) {
            counts[outcome.code()] += others.count(outcome);
        }
    }

    public synchronized long count(Outcome outcome) {
        return counts[outcome.code()];
    }

    /** Such as "3 invalid, 1 conflict", or "none". */
    public String refusals() {
        String text = Arrays.stream(Outcome.values())
                .filter(outcome -> outcome != Outcome.ACCEPTED && count(outcome) > 0)
                .map(outcome -> count(outcome) + " " + outcome.reason())
                .collect(Collectors.joining(", "));
        return text.isEmpty() ? "none" : text;
    }
}
