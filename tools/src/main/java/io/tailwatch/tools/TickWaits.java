package io.tailwatch.tools;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The critical paths of a run of ticks, as {@code /v1/status} gives them, in words. */
public record TickWaits(List<JsonNode> paths) {
    /** Such as "120 ms: start 0, seal 20, search 100". */
    public String mean() {
        // A tick that lacks steps must not set their order.
        Map<String, Long> sums = paths.stream()
                .sorted(Comparator.comparingInt(path -> -path.path("steps").size()))
                .flatMap(path -> path.path("steps").valueStream())
                .collect(Collectors.groupingBy(
                        step -> step.path("step").asText(),
                        LinkedHashMap::new,
                        Collectors.summingLong(TickWaits::millis)));
        sums.replaceAll((_, sum) -> Math.round((double) sum / paths.size()));
        long total = sums.values().stream().mapToLong(Long::longValue).sum();
        return sums.entrySet().stream()
                .map(step -> step.getKey() + " " + step.getValue())
                .collect(Collectors.joining(", ", total + " ms: ", ""));
    }

    /** The newest late ticks, oldest first, each with its three longest steps. */
    public List<String> late(int most) {
        return paths.reversed().stream()
                .filter(path -> path.path("late").asBoolean())
                .limit(most)
                .map(TickWaits::describe)
                .toList()
                .reversed();
    }

    private static String describe(JsonNode path) {
        return path.path("steps")
                .valueStream()
                .sorted(Comparator.comparingLong(TickWaits::millis).reversed())
                .limit(3)
                .map(step -> "%s %s ms on server %s"
                        .formatted(step.path("step").asText(), millis(step), step.path("server")))
                .collect(Collectors.joining(", ", path.path("tick") + ": ", ""));
    }

    private static long millis(JsonNode step) {
        return step.path("ms").asLong();
    }
}
