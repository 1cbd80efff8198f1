package io.tailwatch.simulation.standby;

import io.tailwatch.faults.check.CheckFindings;
import io.tailwatch.faults.check.Checker;
import io.tailwatch.faults.check.HistoryEvidence;
import io.tailwatch.faults.check.Rule;
import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.History;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ResultJson;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Holds each of two clusters to every promise. It answers for its own streams, with its own window and only its own
 * faults as excuses, and for the positions and queries that either took.
 */
final class Accounts {
    private final List<SimulatedCluster> clusters;
    private final List<List<Event>> own = List.of(new ArrayList<>(), new ArrayList<>());

    Accounts(List<SimulatedCluster> clusters) {
        this.clusters = clusters;
    }

    /** Takes what befell one cluster, with its own ids of servers. */
    void note(int cluster, Event event) {
        own.get(cluster)
                .add(
                        switch (event) {
                            case Event.Outage(var servers, long from, long to) ->
                                new Event.Outage(Crew.names(cluster, servers), from, to);
                            case Event.Paused(int server, long from, long to) ->
                                new Event.Paused(Crew.name(cluster, server), from, to);
                            case Event.Minority(int server, long from, long to) ->
                                new Event.Minority(Crew.name(cluster, server), from, to);
                            case Event.Ready(int server, long at) -> new Event.Ready(Crew.name(cluster, server), at);
                            case Event.Voters(var servers, long at) ->
                                new Event.Voters(Crew.names(cluster, servers), at);
                            default -> throw new IllegalArgumentException(event + " is not of one cluster");
                        });
    }

    /** @param switches the first tick of each tenure after the first */
    CheckFindings check(int cluster, List<Event> history, List<Long> switches) {
        var config = clusters.get(cluster).config;
        HistoryEvidence evidence = new HistoryEvidence();
        evidence.accept(new Event.Setup(History.FORMAT, config.schedule(), config.window(), true));
        own.get(cluster).forEach(evidence);
        Set<Long> streams = new HashSet<>();
        List<Event.Received> ofOthersTicks = new ArrayList<>();
        for (Event event : history) {
            boolean counts = switch (event) {
                case Event.Opened opened ->
                    Crew.clusterOf(opened.exchange()) == cluster && streams.add(opened.stream());
                case Event.Received received -> streams.contains(received.stream());
                case Event.Closed closed -> streams.contains(closed.stream());
                default -> true;
            };
            if (counts) {
                evidence.accept(event);
                if (event instanceof Event.Received received && ownerOf(received.id(), switches) != cluster) {
                    ofOthersTicks.add(received);
                }
            }
        }
        CheckFindings findings = Checker.check(evidence, SimulatedCluster.ROADS.graph());
        if (config.window() != clusters.get(1 - cluster).config.window()) {
            ofOthersTicks.stream()
                    .filter(Accounts::hasCertainResult)
                    .forEach(received ->
                            findings.breach(Rule.WRONG_RESULT, "its owner had another window: %s", received));
        }
        return findings;
    }

    private static long ownerOf(long tick, List<Long> switches) {
        return switches.stream().filter(first -> first <= tick).count() % 2;
    }

    private static boolean hasCertainResult(Event.Received received) {
        return ResultJson.readEvent(received.data().getBytes(StandardCharsets.UTF_8)).results().stream()
                .anyMatch(result -> result.status() != Status.INCOMPLETE);
    }
}
