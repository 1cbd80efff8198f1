package io.tailwatch.log.batch;

import io.tailwatch.consensus.Groups;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.transport.Peers;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a leader would do without one half of its lease, for the simulation to plant. */
public final class LeaseBugs {
    private LeaseBugs() {}

    /** The entry, sealing all that the wall clock has closed. */
    public static byte[] sealingByTheClock(byte[] proposed) {
        Entry entry = Entry.read(new ByteReader(proposed));
        long closed = Math.max(entry.sealThrough(), entry.published());
        return new Entry(closed, entry.sealsLast(), entry.published(), entry.batches()).write();
    }

    /** A leader that commits the timely positions which the real one has turned away. */
    public static Peers.Handler acceptingByTheClock(Peers.Handler real, Groups groups) {
        return (from, message) -> real.handle(from, message).thenCompose(reply -> {
            SaveRequest request = SaveRequest.read(message);
            boolean refused = Outcomes.readAll(reply).stream()
                    .noneMatch(outcomes -> outcomes.any(code -> code != Outcome.UNAVAILABLE.code()));
            return refused && request.timely() && groups.leads(request.group())
                    ? groups.propose(request.group(), new Entry(-1, false, -1, request.batches()).write())
                            .thenApply(LeaseBugs::withRepeatsAccepted)
                    : CompletableFuture.completedFuture(reply);
        });
    }

    private static byte[] withRepeatsAccepted(byte[] logged) {
        List<Outcomes> all = Outcomes.readAll(logged);
        for (Outcomes outcomes : all) {
            byte[] codes = outcomes.codes();
            for (int i = 0; i < codes.length; i++) {
                codes[i] = codes[i] == PositionTable.REPEATED ? Outcome.ACCEPTED.code() : codes[i];
            }
        }
        return Outcomes.writeAll(all);
    }
}
