package io.tailwatch.transport.links;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells the processes of one server apart. A machine that hung and was replaced may wake, with all the votes that it had, and
 * must then count for nothing. A server is the process that answers at its address, and one that another has followed there
 * is never heard again. Servers tell each other of those. Network thread only.
 */
final class Incarnations {
    private static final String SUBJECT = "replaced";

    /** Of each server. One that is forgotten is still refused while the present one can be reached. */
    private static final int REMEMBERED = 3;

    private final Liveness liveness;

    /** By server, newest last. */
    private final Map<Integer, List<Long>> reached = new TreeMap<>();

    private Set<Long> replaced = Set.of();
    private boolean hasNews;

    Incarnations(Liveness liveness) {
        this.liveness = liveness;
        liveness.onAnnouncement(SUBJECT, () -> hasNews = true);
    }

    static long draw() {
        return new SecureRandom().nextLong(1, Long.MAX_VALUE);
    }

    /** That process has answered at the server's address. */
    void noteReached(int server, long incarnation) {
        List<Long> known = reached.computeIfAbsent(server, _ -> new ArrayList<>());
        if (known.contains(incarnation)) {
            return;
        }
        known.add(incarnation);
        if (known.size() > REMEMBERED + 1) {
            known.removeFirst();
        }
        if (known.size() > 1) {
            var out = new ByteWriter(64);
            reached.values().forEach(all -> all.subList(0, all.size() - 1).forEach(out::unsigned));
            liveness.mention(SUBJECT, out.toArray());
        }
    }

    boolean isReplaced(long incarnation) {
        if (hasNews) {
            hasNews = false;
            replaced = readNews();
        }
        return replaced.contains(incarnation);
    }

    private Set<Long> readNews() {
        Set<Long> all = new HashSet<>();
        for (Member member : liveness.members()) {
            var in = new ByteReader(liveness.announced(member.id(), SUBJECT).orElse(new byte[0]));
            while (in.hasMore()) {
                all.add(in.unsigned());
            }
        }
        return all;
    }
}
