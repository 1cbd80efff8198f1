package io.tailwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.model.wire.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.connect.errors.ConnectException;

/** A state topic as a list of its keys. */
final class MemoryState {
    final List<String> keys = new ArrayList<>();
    boolean down;
    boolean writeOnly;
    int failedWrites;
    int catchUps;

    /** Whether entries are at hand for a reader that does not wait. */
    boolean prompt;

    private boolean lost;

    void loseAll() {
        keys.clear();
        lost = true;
    }

    /** One task's view of it. */
    State open() {
        return new State() {
            private final List<Entry> unwritten = new ArrayList<>();
            private int next;

            @Override
            public void add(Entry entry) {
                unwritten.add(entry);
            }

            @Override
            public boolean write(Duration patience) {
                if (!down) {
                    unwritten.forEach(entry -> keys.add(new String(Json.write(entry), UTF_8)));
                    unwritten.clear();
                }
                failedWrites += unwritten.isEmpty() ? 0 : 1;
                return unwritten.isEmpty();
            }

            @Override
            public boolean hasLostEntries() {
                boolean was = lost;
                lost = false;
                return was;
            }

            @Override
            public void readOn(Consumer<Entry> reader) {
                if (prompt) {
                    catchUp(reader);
                }
            }

            @Override
            public boolean catchUp(Consumer<Entry> reader) {
                if (writeOnly) {
                    throw new ConnectException(new TopicAuthorizationException("no right to read"));
                }
                catchUps++;
                while (!down && next < keys.size()) {
                    reader.accept(Json.read(keys.get(next++).getBytes(UTF_8), Entry.class));
                }
                return !down;
            }

            @Override
            public void close() {}
        };
    }
}
