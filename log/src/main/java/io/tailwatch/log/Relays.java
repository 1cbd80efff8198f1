package io.tailwatch.log;

import io.tailwatch.transport.Liveness;
import java.util.List;

/**
 * Which server holds this one's positions until their round ends. On its loop only.
 *
 * <p>Every request has positions for every leader, so N gateways would send N messages a round to each. Instead they form
 * a few teams, and each team passes its requests to one relay. Servers with a caught-up replica take turns at it.
 * Servers need not agree on any of this: it only saves messages.
 */
final class Relays {
    /** Carrying this many positions over one more hop costs what one message does. */
    private static final long POSITIONS_A_MESSAGE = 1000;

    /** About 12 MB/s in and out, which a cold server of two cores still keeps up with. */
    private static final long POSITIONS_A_RELAY_A_SECOND = 1_000_000;

    /** Teams come four at a time, and well before they are needed, since a load may start all at once. */
    private static final long LIGHT_LOAD = 400_000;

    private static final int LEAST_TEAMS = 4;

    /**
     * Under a light load, as a relay sees only from its second round on whether senders are waiting for its replies.
     * Otherwise a turn is one round, so that a slow relay gathers no backlog.
     */
    private static final int ROUNDS_A_LONG_TURN = 4;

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
        long load = rate * servers;
        // A power of two, so that most relays stay the same for a gateway that reckons one size more or less.
        long teams = Math.max(LEAST_TEAMS, Long.highestOneBit(2 * (load / POSITIONS_A_RELAY_A_SECOND)));
        long round = rounds.at(millis);
        long turn = load < LIGHT_LOAD ? round / ROUNDS_A_LONG_TURN : round + self % teams * shards.count() / teams;
        for (int skipped = 0; skipped < shards.count(); skipped++) {
            List<Integer> able = ableToRelay(Math.floorMod(turn + skipped, shards.count()), servers);
            if (!able.isEmpty()) {
                return able.get(Math.floorMod(turn / shards.count(), able.size()));
            }
        }
        return self;
    }

    /** Where only some servers lead a shard, they have enough to do. */
    private List<Integer> ableToRelay(int shard, int servers) {
        int leader = shards.leader(shard);
        if (servers > shards.count()) {
            return shards.replicas(shard).stream()
                    .filter(server -> server != leader)
                    .toList();
        }
        return leader == Shards.NOBODY ? List.of() : List.of(leader);
    }
}
