package io.tailwatch.kafka;

import java.time.Duration;
import java.util.function.Consumer;

/** What a fleet's connectors keep, and Tailwatch does not. Each call makes one short attempt, and the next goes on from there. */
interface State extends AutoCloseable {
    /** Connect gives a task five seconds to stop. */
    Duration PATIENCE = Duration.ofSeconds(2);

    /** For a caller that has other work. */
    Duration A_MOMENT = Duration.ofMillis(5);

    void add(Entry entry);

    /** Whether all that was added is stored. */
    boolean write(Duration patience) throws InterruptedException;

    /** True once whenever entries that this task had stored or read may be gone. It never waits. */
    boolean hasLostEntries();

    /** Gives the entries that are at hand, so that catching up takes less. It never waits. */
    void readOn(Consumer<Entry> reader) throws InterruptedException;

    /** Gives, in order, entries that no earlier call gave. Returns whether none is left that was stored before this call. */
    boolean catchUp(Consumer<Entry> reader) throws InterruptedException;

    @Override
    void close();
}
