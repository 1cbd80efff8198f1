package io.tailwatch.gateway.http.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailwatch.model.wire.Json;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Counts each writer's lost lines until the log can say so, so that a gap does not pass for a quiet time. Thread-safe. */
final class AuditGaps {
    /** From the time of the first lost line until that of the last. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record Gap(int format, String time, @Nullable String token, long lost, String until) {
        Gap and(Gap later) {
            return new Gap(format, time, token, lost + later.lost, later.until);
        }
    }

    private final Map<String, Gap> byWriter = new ConcurrentHashMap<>();

    void add(String writer, AuditLog.Line line) {
        byWriter.merge(writer, new Gap(line.format(), line.time(), line.token(), 1, line.time()), Gap::and);
    }

    /** On one thread. A gap that is not taken is kept. */
    void offerTo(BiPredicate<String, byte[]> taker) {
        for (String writer : List.copyOf(byWriter.keySet())) {
            Gap gap = Objects.requireNonNull(byWriter.remove(writer));
            if (!taker.test(writer, Json.write(gap))) {
                byWriter.merge(writer, gap, (meanwhile, earlier) -> earlier.and(meanwhile));
            }
        }
    }
}
