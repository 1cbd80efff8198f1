package io.tailwatch.client;

import io.tailwatch.model.Outcome;

/**
 * What became of each position of a batch. {@code UNKNOWN} and {@code UNAVAILABLE} appear only if the client gave up.
 *
 * @param codes an {@link Outcome#code()} for each position, in the batch's order
 */
public record Receipt(long tick, byte[] codes) {
    public Outcome outcome(int index) {
        return Outcome.ofCode(codes[index]);
    }

    public int count(Outcome outcome) {
        byte wanted = outcome.code();
        int count = 0;
        for (byte code : codes) {
            count += code == wanted ? 1 : 0;
        }
        return count;
    }
}
