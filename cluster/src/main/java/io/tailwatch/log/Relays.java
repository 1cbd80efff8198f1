package io.tailwatch.log;

import io.tailwatch.net.Liveness;

/**
 * Which server holds this one's positions until their round ends. On its loop only.
 *
 * <p>Every request has positions for every leader, so N gateways would send N² messages a round. Instead they all pass
 * their requests to one relay, which sends N. Shard leaders take turns at it, as a server leads only while it is up and
 * has caught up. Servers need not agree on any of this: it only saves messages.
 */
final class Relays {
    /** Carrying this many positions over one more hop costs what one message does. */
    private static final long POSITIONS_A_MESSAGE = 1000;

    /** About 50 MB/s in and out. For more, the gateways split into teams with a relay each. */
    private static final long POSITIONS_A_RELAY_A_SECOND = 4_000_000;

    /** A relay sees only from its second round on whether senders are waiting for its replies. */
    private static final int ROUNDS_A_TURN = 4;

    private static final long ROUNDS_A_SECOND = 1000 / Rounds.LONGEST.toMillis();

    private final Shards shards;
    private final Liveness liveness;
    private final Rounds rounds;
    private final int self;
    private long second;
    private long positionsThisSecond;
    private long positionsLastSecond;

    Relays(Shards shards, Rounds rounds, int self) {
        this.shards = shards;
        this.rounds = rounds;
        this.self = self;
        liveness = shards.liveness();
    }

    /** Counts positions that clients have sent to this server. */
    void count(int positions) {
        long now = liveness.nowMillis() / 1000;
        if (now != second) {
            positionsLastSecond = now == second + 1 ? positionsThisSecond : 0;
            positionsThisSecond = 0;
            second = now;
        }
        positionsThisSecond += positions;
    }

    /** This server itself, if it has enough for each leader to fill messages of its own. */
    int at(long millis) {
        int servers = liveness.members().size();
        long rate = Math.max(positionsLastSecond, positionsThisSecond);
        if (rate >= POSITIONS_A_MESSAGE * ROUNDS_A_SECOND * Math.min(servers, shards.count())) {
            return self;
        }
        // A power of two, so that most relays stay the same for a gateway that reckons one size more or less.
        long teams = Long.highestOneBit(2 * (rate * servers / POSITIONS_A_RELAY_A_SECOND) + 1);
        long turn = rounds.at(millis) / ROUNDS_A_TURN + self % teams * shards.count() / teams;
        for (int skipped = 0; skipped < shards.count(); skipped++) {
            int leader = shards.leader(Math.floorMod(turn + skipped, shards.count()));
            if (leader != Shards.NOBODY) {
                return leader;
            }
        }
        return self;
    }
}
