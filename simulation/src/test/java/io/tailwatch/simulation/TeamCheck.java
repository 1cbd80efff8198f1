package io.tailwatch.simulation;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.MapPlan;
import io.tailwatch.region.results.ServedParts;
import io.tailwatch.region.results.ServedParts.Served;
import io.tailwatch.runtime.Futures;
import io.tailwatch.simulation.cluster.Seams;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Checks what no subscriber can see, as it gets only the first result. Any two exact results of a query and a tick are equal. A map's number
 * is one map's of one team, and only its servers claim it, so two teams' coverage cannot add up. No server is in two teams at a tick.
 */
final class TeamCheck {
    private record Key(long tick, long query) {}

    private record Found(int origin, byte[] record) {}

    private record Claim(int origin, long map, int regions) {}

    private final Map<Long, MapPlan> plans = new HashMap<>();
    private final Map<Key, Found> results = new HashMap<>();
    private final Set<Claim> claims = new LinkedHashSet<>();
    private final Set<String> breaches = new LinkedHashSet<>();
    private int computedTwice;

    /** Lets it hear what every store tells a gateway. */
    Seams listening(Seams seams) {
        return (jvm, kind, part) -> {
            Object real = seams.wrap(jvm, kind, part);
            return kind == Peers.class ? listening((Peers) real) : real;
        };
    }

    private Object listening(Peers peers) {
        return Proxy.newProxyInstance(
                Peers.class.getClassLoader(), new Class<?>[] {Peers.class}, (_, method, arguments) -> {
                    if (method.getName().equals("serve") && arguments[0] == Topic.RESULTS) {
                        Peers.Handler store = (Peers.Handler) arguments[1];
                        arguments[1] = (Peers.Handler) (from, request) -> {
                            CompletableFuture<byte[]> reply = store.handle(from, request);
                            Futures.ifSucceeds(
                                    reply, bytes -> ServedParts.in(bytes).forEach(this::accept));
                            return reply;
                        };
                    }
                    try {
                        return method.invoke(peers, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    private void accept(Served part) {
        if (part.map() > 0) {
            claims.add(new Claim(part.origin(), part.map(), part.regions()));
        }
        part.exact().forEach((query, record) -> {
            Found first = results.computeIfAbsent(new Key(part.tick(), query), _ -> new Found(part.origin(), record));
            computedTwice += first.origin == part.origin() ? 0 : 1;
            if (!Arrays.equals(first.record, record)) {
                breaches.add("servers %d and %d differ on query %d at tick %d"
                        .formatted(first.origin, part.origin(), query, part.tick()));
            }
        });
    }

    void look(SimulatedCluster cluster) {
        for (SimulatedServer server : cluster.servers()) {
            if (server.running() != null) {
                look(server.running().core().control().view().clusterState());
            }
        }
    }

    private void look(ClusterState state) {
        for (MapPlan plan : state.plans()) {
            MapPlan known = plans.computeIfAbsent(plan.map().number(), _ -> plan);
            if (known.team() != plan.team() || !known.map().equals(plan.map())) {
                breaches.add("one number stands for %s and %s".formatted(known, plan));
            }
        }
        List<Integer> working = state.teams().serversAt(state.fixedThrough()).stream()
                .flatMap(List::stream)
                .toList();
        if (Set.copyOf(working).size() < working.size()) {
            breaches.add("a server is in two teams at tick %d: %s".formatted(state.fixedThrough(), state.plans()));
        }
    }

    /** How often an exact result came from a second server. */
    int computedTwice() {
        return computedTwice;
    }

    List<String> breaches() {
        List<String> all = new ArrayList<>(breaches);
        for (Claim claim : claims) {
            MapPlan plan = plans.get(claim.map);
            if (plan != null && (!plan.includes(claim.origin) || plan.map().servers().length != claim.regions)) {
                all.add("%s does not fit %s".formatted(claim, plan));
            }
        }
        return all;
    }
}
