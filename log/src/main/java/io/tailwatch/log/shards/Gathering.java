package io.tailwatch.log.shards;

import io.tailwatch.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Collects items from any thread. Its loop is woken once for them all, when the most urgent is due. */
public final class Gathering<T> {
    private final Loop loop;
    private final Runnable whenDue;
    private List<T> items = new ArrayList<>();
    private long alarmAt = Long.MAX_VALUE;
    private Loop.Timer alarm = () -> {};

    /** @param whenDue must {@link #take} them */
    public Gathering(Loop loop, Runnable whenDue) {
        this.loop = loop;
        this.whenDue = whenDue;
    }

    public synchronized void add(T item, long dueMillis, long nowMillis) {
        items.add(item);
        wakeBy(dueMillis, nowMillis);
    }

    /** Returns items that were taken to the head of the line. */
    public synchronized void putBack(List<T> taken, long dueMillis, long nowMillis) {
        items.addAll(0, taken);
        wakeBy(dueMillis, nowMillis);
    }

    private void wakeBy(long dueMillis, long nowMillis) {
        if (dueMillis < alarmAt) {
            alarm.cancel();
            alarmAt = dueMillis;
            alarm = loop.after(Duration.ofMillis(Math.max(0, dueMillis - nowMillis)), whenDue);
        }
    }

    public synchronized List<T> take() {
        List<T> taken = items;
        items = new ArrayList<>();
        alarm.cancel();
        alarmAt = Long.MAX_VALUE;
        return taken;
    }
}
