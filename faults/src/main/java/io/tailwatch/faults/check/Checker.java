package io.tailwatch.faults.check;

import io.tailwatch.roads.RoadGraph;
import java.util.NavigableMap;

/** Checks a history against every promise. */
public final class Checker {
    private Checker() {}

    public static CheckFindings check(HistoryEvidence evidence, RoadGraph graph) {
        CheckFindings findings = new CheckFindings();
        NavigableMap<Long, PositionCheck.Tick> positions = new PositionCheck(evidence, graph, findings).run();
        Lives lives = new Lives();
        new QueryCheck(evidence, findings).run().values().forEach(lives::add);
        new ReuseCheck(evidence, lives, findings).run();
        new StreamCheck(evidence, lives, findings).run();
        new ResumeCheck(evidence, findings).run();
        new ResultCheck(evidence, graph, positions, lives, findings).run();
        new MajorityCheck(evidence, findings).run();
        new RecoveryCheck(evidence, positions, findings).run();
        new RenewalCheck(evidence, findings).run();
        return findings;
    }
}
