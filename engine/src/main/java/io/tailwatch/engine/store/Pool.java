package io.tailwatch.engine.store;

import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Lends tasks objects that are dear to make and serve one thread at a time. Thread-safe. */
public final class Pool<T> {
    private final Queue<T> idle = new ConcurrentLinkedQueue<>();
    private final Supplier<T> maker;

    public Pool(Supplier<T> maker) {
        this.maker = maker;
    }

    public void lend(Consumer<T> task) {
        T lent = Objects.requireNonNullElseGet(idle.poll(), maker);
        task.accept(lent);
        idle.add(lent);
    }
}
