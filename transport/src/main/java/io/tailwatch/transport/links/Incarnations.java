package io.tailwatch.transport.links;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Gossip;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberView;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Tells the processes of one server apart. A machine that hung and was replaced may wake, with all the votes that it had, and
 * must then count for nothing. A server is the process that answers at its address, and one that another has followed there
 * is never heard again. Servers tell each other of those, and keep them on disk. Network thread only.
 */
final class Incarnations {
    private static final String SUBJECT = "replaced";

    /** Of each server. One that is forgotten is still refused while the present one can be reached. */
    private static final int KEPT = 1024;

    /** Far fewer than are kept, so that what one server forgets does not keep coming back from another. */
    private static final int TOLD_OF_ITSELF = 256;

    private static final int TOLD_OF_OTHERS = 3;

    private final int self;
    private final MemberView members;
    private final Gossip gossip;
    private final Consumer<byte[]> save;
    private final Map<Integer, Long> present = new TreeMap<>();

    /** By server, with the one that was learned last at the end. */
    private final Map<Integer, SequencedSet<Long>> replaced = new TreeMap<>();

    private boolean hasNews = true;
    private boolean hasTold;

    /** @param saved what was last given to {@code save}, or nothing */
    Incarnations(int self, MemberView members, Gossip gossip, byte[] saved, Consumer<byte[]> save) {
        this.self = self;
        this.members = members;
        this.gossip = gossip;
        this.save = save;
        var in = new ByteReader(saved);
        for (int left = in.hasMore() ? in.unsignedInt() : 0; left > 0; left--) {
            present.put(in.unsignedInt(), in.unsigned());
        }
        hasTold = !readReplaced(in);
        gossip.onAnnouncement(SUBJECT, () -> hasNews = true);
    }

    static long draw() {
        return new SecureRandom().nextLong(1, Long.MAX_VALUE);
    }

    /** That process has answered at the server's address. */
    void noteReached(int server, long incarnation) {
        Long former = present.put(server, incarnation);
        if (former == null) {
            save();
        } else if (former != incarnation) {
            var _ = noteReplaced(server, former);
            tell();
            save();
        }
    }

    boolean isReplaced(int server, long incarnation) {
        if (hasNews) {
            hasNews = false;
            readNews();
        }
        SequencedSet<Long> known = replaced.get(server);
        return known != null && known.contains(incarnation);
    }

    private void readNews() {
        for (Member member : members.members()) {
            hasTold &= !readReplaced(
                    new ByteReader(gossip.announced(member.id(), SUBJECT).orElse(new byte[0])));
        }
        if (!hasTold) {
            tell();
            save();
        }
    }

    private void tell() {
        hasTold = true;
        var out = new ByteWriter(64);
        replaced.forEach(
                (server, all) -> writeReplaced(out, server, all, server == self ? TOLD_OF_ITSELF : TOLD_OF_OTHERS));
        gossip.gossip(SUBJECT, out.toArray());
    }

    private void save() {
        var out = new ByteWriter(64).unsigned(present.size());
        present.forEach((server, incarnation) -> out.unsigned(server).unsigned(incarnation));
        replaced.forEach((server, all) -> writeReplaced(out, server, all, KEPT));
        save.accept(out.toArray());
    }

    private static void writeReplaced(ByteWriter out, int server, SequencedSet<Long> all, int most) {
        int count = Math.min(most, all.size());
        out.unsigned(server).unsigned(count);
        all.stream().skip(all.size() - count).forEach(out::unsigned);
    }

    /** Whether any was new. */
    private boolean readReplaced(ByteReader in) {
        boolean anyNew = false;
        while (in.hasMore()) {
            int server = in.unsignedInt();
            for (int left = in.unsignedInt(); left > 0; left--) {
                anyNew |= noteReplaced(server, in.unsigned());
            }
        }
        return anyNew;
    }

    private boolean noteReplaced(int server, long incarnation) {
        SequencedSet<Long> known = replaced.computeIfAbsent(server, _ -> new LinkedHashSet<>());
        boolean isNew = known.add(incarnation);
        if (known.size() > KEPT) {
            known.removeFirst();
        }
        return isNew;
    }
}
