package io.tailwatch.faults.history;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.Json;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A gzipped file with one event a line: its kind, a space, and its JSON. Thread-safe. */
public final class History implements Consumer<Event>, AutoCloseable {
    public static final int FORMAT = 1;

    private static final int MAX_WAITING = 100_000;
    private static final int BUFFER_BYTES = 1 << 16;
    private static final Map<String, Class<?>> KINDS = Arrays.stream(Event.class.getPermittedSubclasses())
            .collect(Collectors.toMap(Class::getSimpleName, kind -> kind));

    private final BlockingQueue<Event> waiting = new LinkedBlockingQueue<>(MAX_WAITING);
    private final CompletableFuture<Void> written;
    private volatile boolean closed;

    /** Writes on a thread of its own, so that a busy disk does not delay the clients. */
    public History(Path file) throws IOException {
        Writer out = new BufferedWriter(new OutputStreamWriter(
                new GZIPOutputStream(Files.newOutputStream(file), BUFFER_BYTES), StandardCharsets.UTF_8));
        written = CompletableFuture.runAsync(
                () -> drainTo(out), Thread.ofPlatform().daemon()::start);
    }

    private void drainTo(Writer out) {
        try (out) {
            while (!closed || !waiting.isEmpty()) {
                Event event = waiting.poll(50, TimeUnit.MILLISECONDS);
                if (event != null) {
                    out.write(event.getClass().getSimpleName() + " " + Json.MAPPER.writeValueAsString(event) + "\n");
                }
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("cannot write the history: " + e.getMessage(), e);
        }
    }

    @Override
    public void accept(Event event) {
        if (!waiting.offer(event)) {
            written.completeExceptionally(new IllegalStateException("the history's disk cannot keep up"));
        }
    }

    @Override
    public void close() {
        closed = true;
        written.join();
    }

    public static void read(Path file, Consumer<Event> reader) throws IOException {
        try (BufferedReader in = new BufferedReader(new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(file), BUFFER_BYTES), StandardCharsets.UTF_8))) {
            for (String line = in.readLine(); line != null; line = in.readLine()) {
                int space = line.indexOf(' ');
                Class<?> kind = KINDS.get(line.substring(0, Math.max(0, space)));
                if (kind == null) {
                    throw new BadInputException("%s has a line that is no event: %.60s".formatted(file, line));
                }
                Event event = (Event) Json.MAPPER.readValue(line.substring(space), kind);
                if (event instanceof Event.Setup setup && setup.format() != FORMAT) {
                    throw new BadInputException("%s has format %d, not %d".formatted(file, setup.format(), FORMAT));
                }
                reader.accept(event);
            }
        }
    }
}
