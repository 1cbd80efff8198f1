package io.tailwatch.net;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Set;

/** What servers tell each other about the peers that they miss. */
final class Witnesses {
    private static final String SUBJECT = "missed";

    private final Announcements announcements;
    private List<Integer> missed = List.of();

    Witnesses(Announcements announcements) {
        this.announcements = announcements;
    }

    /** Says whether any of them is newly missed. Network thread only. */
    boolean announce(List<Integer> servers) {
        boolean more = !missed.containsAll(servers);
        if (!servers.equals(missed)) {
            missed = servers;
            var ids = new ByteWriter(16);
            servers.forEach(server -> ids.unsigned(server));
            announcements.announce(SUBJECT, ids.toArray());
        }
        return more;
    }

    IntSet missedByAny(Set<Integer> witnesses) {
        IntSet servers = new IntOpenHashSet(0);
        for (int witness : witnesses) {
            announcements.announced(witness, SUBJECT).ifPresent(bytes -> {
                for (var ids = new ByteReader(bytes); ids.hasMore(); ) {
                    servers.add(ids.unsignedInt());
                }
            });
        }
        return servers;
    }
}
