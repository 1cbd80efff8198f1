package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.disk.RatisNames;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/** Where a replica's log ends. Ratis tells that only under a lock which a hung disk may hold, so it is also noted here. */
final class LogEnd {
    private final HostedMachine machine;
    private final AtomicReference<LogPlace> noted = new AtomicReference<>(LogPlace.NONE);

    LogEnd(HostedMachine machine) {
        this.machine = machine;
    }

    TermIndex read(RaftLog log) {
        TermIndex last = log.getLastEntryTermIndex();
        TermIndex checkpoint = machine.snapshot().at();
        return last == null || last.getIndex() < checkpoint.getIndex() ? checkpoint : last;
    }

    /** Must come before any other server learns that an entry is here: before it is acknowledged, or sent. */
    void note(RaftLog log) {
        // Read again if another thread came between, so that an earlier end never replaces a later one.
        noted.updateAndGet(_ -> RatisNames.place(read(log)));
    }

    /** Never waits. */
    LogPlace noted() {
        return noted.get();
    }
}
