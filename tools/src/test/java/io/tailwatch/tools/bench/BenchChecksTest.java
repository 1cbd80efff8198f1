package io.tailwatch.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.Receipt;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.oracle.Oracle;
import io.tailwatch.testkit.OddGraphs;
import io.tailwatch.tools.Faults;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The checks must be able to fail. */
class BenchChecksTest {
    private static final int WINDOW = 3;
    private static final long FIRST = 100;
    private static final RoadGraph GRAPH = OddGraphs.random(1, 40);
    private static final Workload WORKLOAD =
            new Workload(Scenario.STEADY, 1, 20, 1, 19, 0, 4, 100, 10, 0, 0, Delays.NONE, 32, Part.WHOLE);

    private final QueryPlan plan = new QueryPlan(WORKLOAD, WORKLOAD.newTraffic(GRAPH), FIRST);
    private final Query query = plan.queries().getFirst();

    private List<String> ledgerFaults(long... ticks) {
        Faults faults = new Faults();
        ResultLedger ledger = new ResultLedger(plan, faults);
        for (long tick : ticks) {
            ledger.received(new FeedEvent(tick, 0, List.of(Result.noPath(query.id(), tick))));
        }
        assertThat(ledger.close()).containsExactly(1, 1, 1, 1);
        return faults.examples();
    }

    @Test
    void aSkippedRepeatedOrMissingTickIsAFault() {
        assertThat(ledgerFaults(100, 101, 102, 103)).isEmpty();
        assertThat(ledgerFaults(100, 102, 103)).singleElement().asString().contains("tick 102 after tick 100");
        assertThat(ledgerFaults(100, 101, 101, 102, 103))
                .singleElement()
                .asString()
                .contains("tick 101 after tick 101");
        assertThat(ledgerFaults(101, 102, 103)).singleElement().asString().contains("got 101 to 103");
        assertThat(ledgerFaults(100, 101, 102)).singleElement().asString().contains("got 100 to 102");
        assertThat(ledgerFaults()).singleElement().asString().contains("got none");
    }

    @Test
    void aTieInTheWrongOrderIsAFault() {
        Faults faults = new Faults();
        Result result = new Result(
                query.id(), FIRST, Status.EXACT, 0, new long[] {1L << 41, 1L << 40}, new long[] {5, 5}, new int[2]);
        new ResultLedger(plan, faults).received(new FeedEvent(FIRST, 0, List.of(result)));
        assertThat(faults.count()).isEqualTo(1);
    }

    /** Plays a cluster that never stores half of each tick's positions, and tells the client so or does not. */
    private long sampleFaults(Outcome reported) {
        PartTraffic traffic = WORKLOAD.newTraffic(GRAPH);
        Oracle cluster = new Oracle(GRAPH, WINDOW);
        SentPositions sent = new SentPositions();
        SampleCheck samples = new SampleCheck(plan, FIRST, WORKLOAD.samples(), 1);
        for (long tick = FIRST; tick <= plan.lastTick(); tick++) {
            PositionBatch batch = traffic.next(tick);
            int last = batch.size() / 2;
            byte[] codes = new byte[batch.size() - last];
            Arrays.fill(codes, reported.code());
            sent.generated(batch);
            sent.settled(last, new Receipt(tick, codes));
            cluster.add(batch.slice(0, last));
            samples.received(new FeedEvent(tick, 0, List.of(cluster.answer(query, tick))));
        }
        Faults faults = new Faults();
        assertThat(samples.run(new Oracle(GRAPH, WINDOW), WINDOW, WORKLOAD.newTraffic(GRAPH), sent, faults))
                .isEqualTo(4);
        return faults.count();
    }

    @Test
    void theOracleSeesExactlyTheAcceptedPositions() {
        assertThat(sampleFaults(Outcome.LATE)).isZero();
        assertThat(sampleFaults(Outcome.ACCEPTED)).isEqualTo(4);
    }
}
