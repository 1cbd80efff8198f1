package io.tailwatch.faults.check;

import io.tailwatch.faults.check.QueryCheck.Life;
import io.tailwatch.faults.history.Event.Topic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every query of a history. An id that was used again has several. */
final class Lives {
    private final Map<Long, List<Life>> byId = new HashMap<>();

    void add(Life life) {
        byId.computeIfAbsent(life.query.id(), _ -> new ArrayList<>()).add(life);
    }

    Stream<Life> all() {
        return byId.values().stream().flatMap(List::stream);
    }

    /** The query that a result with this id and tick would belong to. */
    @Nullable
    Life at(long id, long tick) {
        return byId.getOrDefault(id, List.of()).stream()
                .filter(life -> life.mayStand(tick))
                .findFirst()
                .orElse(null);
    }

    /** The query that a subscriber follows; null for a feed. */
    @Nullable
    Life of(Topic topic) {
        List<Life> uses = byId.getOrDefault(topic.query(), List.of());
        return uses.size() == 1 ? uses.getFirst() : at(topic.query(), topic.firstTick());
    }
}
