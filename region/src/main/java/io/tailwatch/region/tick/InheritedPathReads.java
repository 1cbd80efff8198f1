package io.tailwatch.region.tick;

import io.tailwatch.log.PositionLog;
import io.tailwatch.paths.handoff.PathCount;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.region.InheritedPaths;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;

/** Reads {@link InheritedPaths} beside the ticks, which never wait for them. For one thread. */
final class InheritedPathReads {
    private final PositionLog log;
    private final Map<InheritedPaths, CompletableFuture<byte[]>> asked = new LinkedHashMap<>();

    InheritedPathReads(PositionLog log) {
        this.log = log;
    }

    void ask(int firstShard, InheritedPaths inheritance, int mostPaths) {
        asked.put(
                inheritance,
                log.readPaths(firstShard + inheritance.shard(), inheritance.tick(), inheritance.request(mostPaths)));
    }

    /** The replies that have come by that tick, as far as there is room for their paths. */
    Map<InheritedPaths, byte[]> take(long tick, LongPredicate hasRoomFor) {
        Map<InheritedPaths, byte[]> replies = new LinkedHashMap<>();
        asked.forEach((inheritance, reply) -> {
            if (tick - inheritance.tick() > PathRoster.MOST_STEPS) {
                reply.cancel(false);
            }
        });
        long paths = 0;
        for (var each = asked.entrySet().iterator(); each.hasNext(); ) {
            var read = each.next();
            Future.State state = read.getValue().state();
            if (state == Future.State.SUCCESS) {
                byte[] reply = read.getValue().resultNow();
                PathCount count = PathCount.of(List.of(reply));
                if (!count.withheld() && hasRoomFor.test(paths + count.arrivals())) {
                    paths += count.arrivals();
                    replies.put(read.getKey(), reply);
                }
            }
            if (state != Future.State.RUNNING) {
                each.remove();
            }
        }
        return replies;
    }

    void cancel() {
        asked.values().forEach(reply -> reply.cancel(false));
        asked.clear();
    }
}
