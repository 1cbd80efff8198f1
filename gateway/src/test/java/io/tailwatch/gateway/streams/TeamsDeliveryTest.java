package io.tailwatch.gateway.streams;

import static io.tailwatch.gateway.streams.SteppedGateway.START;
import static io.tailwatch.gateway.streams.SteppedGateway.WALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Result;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.region.results.ResultSpace;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Servers 0 and 1 are one team, and server 2 another. */
class TeamsDeliveryTest {
    private static final long TICK = START + 1;
    private static final RegionMap PAIR = RegionMap.even(2, new int[] {0, 1});
    private static final RegionMap ALONE = RegionMap.even(3, new int[] {2});

    private final SteppedGateway gateway = new SteppedGateway(ResultSpace.HEAP_ONLY);
    private SteppedGateway.Client client;

    @BeforeEach
    void closeATick() {
        gateway.add("app", 3, LongStream.range(0, 4));
        gateway.begin(1);
        gateway.teams = List.of(List.of(0, 1), List.of(2));
        client = gateway.feed("app", TICK);
        gateway.cluster.book.fix(TICK + 1);
        gateway.pass(WALL.closeMillis(TICK) + 20 - gateway.now());
    }

    /** A letter for each query: exact, given up, or not this region's. */
    private void finish(int server, RegionMap map, String queries) {
        List<Result> results = gateway.queries.stream()
                .filter(query -> queries.charAt((int) query.id()) != '-')
                .map(query -> queries.charAt((int) query.id()) == 'e'
                        ? gateway.cluster.answers.answer(query, TICK)
                        : Result.incomplete(query.id(), TICK))
                .toList();
        gateway.stores.get(server).add(new RegionView(TICK, 0, map), results, true, true);
        gateway.pass(20);
    }

    @Test
    void theFirstExactResultsWaitForNoOtherTeam() {
        finish(2, ALONE, "eeee");
        assertThat(client.statuses()).isEqualTo("eeee");
    }

    @Test
    void whatOneTeamGivesUpIsAwaitedFromTheOther() {
        finish(2, ALONE, "eggg");
        finish(0, PAIR, "ge--");
        gateway.pass(700);
        assertThat(client.events).isEmpty();
        finish(1, PAIR, "--ee");
        assertThat(client.statuses()).isEqualTo("eeee");
    }

    @Test
    void whatEveryTeamGivesUpIsIncompleteAtOnce() {
        finish(2, ALONE, "eegg");
        finish(0, PAIR, "ge--");
        finish(1, PAIR, "--eg");
        assertThat(client.statuses()).isEqualTo("eeei");
    }

    @Test
    void regionsOfTwoTeamsNeverProveThatARiderIsNotLive() {
        gateway.teams = List.of(List.of(0, 3), List.of(1, 2));
        finish(0, RegionMap.even(2, new int[] {0, 3}), "ee--");
        finish(1, RegionMap.even(3, new int[] {1, 2}), "ee--");
        gateway.pass(900);
        assertThat(client.statuses()).isEqualTo("eeii");
    }
}
