package io.tailwatch.tools;

import java.io.Console;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Shows on standard error how far a long job is: a bar on a terminal, otherwise a line every ten seconds. */
public final class ProgressBar implements AutoCloseable {
    private static final int BAR_WIDTH = 24;
    private static final String CLEAR_LINE = "\r\033[K";

    private final String task;
    private final long total;
    private final boolean terminal = isTerminal();
    private final long periodNanos = TimeUnit.MILLISECONDS.toNanos(terminal ? 200 : 10_000);
    private long shownNanos = System.nanoTime();

    public ProgressBar(String task, long total) {
        this.task = task;
        this.total = Math.max(1, total);
    }

    @SuppressWarnings("SystemConsoleNull")
    public static boolean isTerminal() {
        Console console = System.console();
        return console != null && console.isTerminal();
    }

    /** Announces a step whose length is not known. */
    public static void note(String message) {
        System.err.println(message);
    }

    public void at(long done) {
        at(done, () -> "");
    }

    public synchronized void at(long done, Supplier<String> detail) {
        if (System.nanoTime() - shownNanos < periodNanos) {
            return;
        }
        shownNanos = System.nanoTime();
        int filled = Math.clamp(Math.round((double) done / total * BAR_WIDTH), 0, BAR_WIDTH);
        String line = String.format(
                Locale.ROOT,
                "%s [%s%s] %,d/%,d %s",
                task,
                "#".repeat(filled),
                ".".repeat(BAR_WIDTH - filled),
                done,
                total,
                detail.get());
        System.err.print(terminal ? CLEAR_LINE + line : line + "\n");
    }

    @Override
    public void close() {
        if (terminal) {
            System.err.print(CLEAR_LINE);
        }
    }
}
