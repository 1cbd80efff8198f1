package io.tailwatch.region.tick;

import io.tailwatch.log.PositionLog;
import io.tailwatch.paths.handoff.PathCount;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.region.Bequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;

/** Reads each {@link Bequest} beside the ticks, which never wait for one. For one thread. */
final class BequestReads {
    private final PositionLog log;
    private final Map<Bequest, CompletableFuture<byte[]>> asked = new LinkedHashMap<>();

    BequestReads(PositionLog log) {
        this.log = log;
    }

    void ask(Bequest bequest, int mostPaths) {
        asked.put(bequest, log.readPaths(bequest.shard(), bequest.tick(), bequest.request(mostPaths)));
    }

    /** The replies that have come by that tick, as far as there is room for their paths. */
    Map<Bequest, byte[]> take(long tick, LongPredicate hasRoomFor) {
        Map<Bequest, byte[]> replies = new LinkedHashMap<>();
        asked.forEach((bequest, reply) -> {
            if (tick - bequest.tick() > PathRoster.MOST_STEPS) {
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
