package io.tailwatch.kafka;

import java.util.function.Consumer;

/** What a fleet's connectors keep, and Tailwatch does not. Each call makes one short attempt, and the next goes on from there. */
interface State extends AutoCloseable {
    void add(Entry entry);

    /** Whether all that was added is stored. */
    boolean write() throws InterruptedException;

    /** Gives, in order, entries that no earlier call gave. Returns whether none is left that was stored before this call. */
    boolean catchUp(Consumer<Entry> reader) throws InterruptedException;

    @Override
    void close();
}
