package io.tailwatch.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies what a replica knows to be committed, straight from its files. Ratis applies nothing until it has read the
 * whole log and the group has a leader, which takes about as long as applying does. It does whatever is left undone here.
 *
 * @param committed the last entry that this disk saw committed. Only a log that holds it has a committed beginning.
 */
record EarlyReplay(ReplicaFolder folder, HostedMachine machine, TermIndex committed) implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyReplay.class);

    @Override
    public void run() {
        try {
            NavigableMap<Long, Path> segments = folder.segments().headMap(committed.getIndex(), true);
            long next = machine.snapshot().at().getIndex() + 1;
            Long first = segments.floorKey(next);
            if (first == null) {
                return;
            }
            var last = segments.lastEntry();
            List<LogEntryProto> newest = LogTail.entries(last.getValue());
            if (newest.stream().map(TermIndex::valueOf).noneMatch(committed::equals)) {
                return;
            }
            for (Path segment :
                    segments.subMap(first, true, last.getKey(), false).values()) {
                next = apply(LogTail.entries(segment), next);
            }
            apply(newest, next);
        } catch (IOException renamedOrUnreadable) {
            LOG.debug("Ratis applies the rest of {}", folder.root(), renamedOrUnreadable);
        }
    }

    /** Gives the index that must come next. Nothing is applied after a gap, or once the machine has stopped. */
    private long apply(List<LogEntryProto> entries, long first) {
        long next = first;
        for (LogEntryProto entry : entries) {
            if (entry.getIndex() == next && next <= committed.getIndex() && machine.applyEarly(entry)) {
                next++;
            }
        }
        return next;
    }
}
