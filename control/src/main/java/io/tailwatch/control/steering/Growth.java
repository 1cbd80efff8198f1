package io.tailwatch.control.steering;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.transport.Member;
import java.util.List;
import java.util.function.IntPredicate;

/** A member counts towards the majority before it has started, so adding too many at once would stop the cluster. */
public final class Growth {
    private Growth() {}

    /**
     * Refuses, for now, a joiner that would cost the majority while earlier ones have yet to start. A silent member with
     * replicas is no reason: a cluster of three cannot retire it until it has a fourth.
     */
    public static void requireRoomFor(
            Member joiner, List<Member> members, IntPredicate isUp, IntPredicate hasReplicas) {
        long up = members.stream().mapToInt(Member::id).filter(isUp).count();
        List<Integer> awaited = members.stream()
                .map(Member::id)
                .filter(server -> !isUp.test(server) && !hasReplicas.test(server))
                .toList();
        if (!members.contains(joiner) && 2 * up <= members.size() + 1 && !awaited.isEmpty()) {
            throw new ChangeException(
                    ChangeException.Kind.UNAVAILABLE,
                    "another server would leave no majority running: start or retire servers %s first"
                            .formatted(awaited));
        }
    }
}
