package io.tailwatch.consensus;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Founding;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import org.jspecify.annotations.Nullable;

/** Names the cluster's history by its founding, and by the last time that any group was restored or accepted a loss. */
final class History {
    static final String SUBJECT = "history";

    private final Founding founding;
    private final DiskRecord diskRecord;
    private final Liveness liveness;

    History(Founding founding, DiskRecord diskRecord, Liveness liveness) {
        String onDisk = diskRecord.foundingId();
        if (onDisk != null && !founding.adopt(onDisk)) {
            throw new IllegalStateException("the network was started without this disk's founding");
        }
        this.founding = founding;
        this.diskRecord = diskRecord;
        this.liveness = liveness;
    }

    Founding founding() {
        return founding;
    }

    @Nullable
    String name() {
        String founded = founding.id();
        return founded == null ? null : founded + "-" + diskRecord.brokenAtMillis();
    }

    /** The name changes even if the clock has gone back. */
    synchronized void noteBreak(long nowMillis) {
        diskRecord.noteBreak(Math.max(nowMillis, diskRecord.brokenAtMillis() + 1));
        refresh();
    }

    /** Takes in the others' word, and gives this server's. */
    synchronized void refresh() {
        for (Member member : liveness.members()) {
            liveness.announced(member.id(), SUBJECT)
                    .ifPresent(bytes -> diskRecord.noteBreak(new ByteReader(bytes).unsigned()));
        }
        long latest = diskRecord.brokenAtMillis();
        if (latest > 0) {
            liveness.announce(SUBJECT, new ByteWriter(8).unsigned(latest).toArray());
        }
    }
}
