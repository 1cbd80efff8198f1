package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.wire.Json;
import io.tailwatch.tools.TickWaits;
import io.tailwatch.transport.tls.KeyFiles;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description =
                "Shows a cluster's state. Exits with 0 only if every shard has a leader, and every server says that it is ready or copies as a standby.",
        footer = {"  tailwatch status --url http://127.0.0.1:7400", "  tailwatch status --cluster marrow --json"})
final class StatusCommand implements Callable<Integer> {
    /** A first request may time out only because this process is still starting. */
    private static final int ATTEMPTS = 3;

    private static final int RECENT_TICKS = 10;
    private static final int LATE_TICKS = 5;
    private static final String ROW = "%-7s %-28s %-10s %-10s %6s %9s %12s %9s %11s %7s%n";

    @Mixin
    private ConnectOptions connect;

    @Option(names = "--json", description = "Print one server's /v1/status as it is.")
    private boolean json;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (TailwatchClient client = new TailwatchClient(connect.clientOptions());
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            JsonNode status = firstStatus(client, threads);
            long leaderless = status.path("shards")
                    .valueStream()
                    .filter(shard -> !isServer(shard.path("leader")))
                    .count();
            Map<Integer, OwnWord> own = askEach(client, status, threads);
            if (json) {
                System.out.println(status.toPrettyString());
            } else {
                printSummary(status, leaderless);
                System.out.printf(
                        ROW,
                        "server",
                        "url",
                        "zone",
                        "state",
                        "leads",
                        "replicas",
                        "tick",
                        "match ms",
                        "process ms",
                        "RSS MB");
                for (JsonNode server : status.path("servers")) {
                    printServer(
                            status,
                            server,
                            Objects.requireNonNull(own.get(server.path("id").asInt())));
                }
                printWaits(status);
                printCertificatesAndProblems(own);
            }
            boolean allUp = status.path("servers")
                    .valueStream()
                    .allMatch(server -> server.path("up").asBoolean());
            boolean allServe = !own.isEmpty() && own.values().stream().allMatch(word -> word.fault() == null);
            return allUp && allServe && leaderless == 0 ? 0 : Main.FAILED;
        }
    }

    /** Of whichever server of the cluster gives one. */
    private JsonNode firstStatus(TailwatchClient client, ExecutorService threads)
            throws IOException, InterruptedException {
        String wanted = connect.folder().isEmpty() || connect.namesUrls()
                ? null
                : connect.folder().get().config().clusterId();
        List<Callable<JsonNode>> questions = client.servers().stream()
                .<Callable<JsonNode>>map(url -> () -> {
                    JsonNode status = client.status(url);
                    if (wanted != null
                            && !wanted.equals(status.path("cluster_id").asText())) {
                        throw new IOException("another cluster than the folder's answers at " + url);
                    }
                    return status;
                })
                .toList();
        for (int attempt = 1; ; attempt++) {
            try {
                return threads.invokeAny(questions);
            } catch (ExecutionException e) {
                if (attempt == ATTEMPTS) {
                    throw new CompletionException(e.getCause());
                }
                Thread.sleep(500);
            }
        }
    }

    private static Map<Integer, OwnWord> askEach(TailwatchClient client, JsonNode status, ExecutorService threads)
            throws InterruptedException {
        List<JsonNode> servers = status.path("servers").valueStream().toList();
        List<Future<OwnWord>> words = threads.invokeAll(servers.stream()
                .<Callable<OwnWord>>map(server -> () -> OwnWord.ask(client, status, server))
                .toList());
        Map<Integer, OwnWord> byId = new TreeMap<>();
        for (int i = 0; i < servers.size(); i++) {
            if (words.get(i).state() == Future.State.FAILED) {
                throw new CompletionException(words.get(i).exceptionNow());
            }
            byId.put(servers.get(i).path("id").asInt(), words.get(i).resultNow());
        }
        return byId;
    }

    private static boolean isServer(JsonNode id) {
        return id.asInt(-1) >= 0;
    }

    private static void printSummary(JsonNode status, long leaderless) {
        JsonNode leader = status.path("control_leader");
        System.out.printf(
                "As server %s sees it: %s clock, ticks of %s ms, window %s, control leader %s, %d shards (%d without a leader%s)%s%n",
                status.path("server").asText(),
                status.path("clock").asText(),
                status.path("tick_ms").asText(),
                status.path("window").asText(),
                isServer(leader) ? leader.asText() : "none",
                status.path("shards").size(),
                leaderless,
                status.path("resharding").isObject() ? "; being copied into " + status.at("/resharding/shards") : "",
                status.has("replicas") ? ", " + status.path("replicas") + " replicas wanted" : "");
        tenureOf(status).ifPresent(System.out::println);
        printTeams(status);
        printFixes(status.path("fixes"));
        JsonNode headroom = status.path("headroom");
        System.out.printf(
                Locale.ROOT,
                "About %,d vehicles, with room for %,d more; %,d queries, with room for %,d more%n%n",
                headroom.path("vehicles").asLong(),
                headroom.path("room_for_vehicles").asLong(),
                headroom.path("queries").asLong(),
                headroom.path("room_for_queries").asLong());
    }

    /** A team's map goes on naming a server that is down. */
    private static void printTeams(JsonNode status) {
        JsonNode teams = status.path("teams");
        if (!teams.isObject()) {
            return;
        }
        List<JsonNode> notUp = status.path("servers")
                .valueStream()
                .filter(server -> !server.path("up").asBoolean())
                .map(server -> server.path("id"))
                .toList();
        long whole = teams.path("servers")
                .valueStream()
                .filter(team -> team.valueStream().noneMatch(notUp::contains))
                .count();
        System.out.printf(
                "Teams: %s, of servers %s. %s.%n",
                teams.path("count"),
                teams.path("servers"),
                !status.path("majority").asBoolean()
                        ? "With no majority, none is known to work"
                        : whole < teams.path("count").asLong()
                                ? "Teams with all their servers up: %d".formatted(whole)
                                : "No more, since " + teams.path("why").asText());
    }

    private static void printFixes(JsonNode fixes) {
        long received = fixes.path("received").asLong();
        if (received > 0) {
            System.out.printf(
                    Locale.ROOT,
                    "%.1f%% of the last minute's %,d fixes counted%s%s%n",
                    Math.floorDiv(1000 * fixes.path("accepted").asLong(), received) / 10.0,
                    received,
                    fixes.hasNonNull("to_result_ms")
                            ? "; from a fix to its result took " + fixes.path("to_result_ms") + " ms on average"
                            : "",
                    fixes.path("partial").asBoolean()
                            ? ". That may leave some out, since a server has lately stopped or started"
                            : "");
        }
    }

    /** Empty for a cluster that simply owns its ticks. */
    private static Optional<String> tenureOf(JsonNode status) {
        JsonNode standby = status.path("standby");
        JsonNode limit = status.path("tenure").path("limit");
        if (standby.isObject()) {
            long missing = standby.path("ticks_to_whole").asLong();
            return Optional.of("A standby of cluster %s: %s, %s, %s%% of positions off its map"
                    .formatted(
                            standby.path("of").asText(),
                            standby.hasNonNull("lag_ms") ? standby.path("lag_ms") + " ms behind" : "nothing copied yet",
                            standby.path("whole").asBoolean()
                                    ? "whole"
                                    : "not whole" + (missing > 0 ? " for " + missing + " more ticks" : ""),
                            standby.path("off_map_percent")));
        }
        boolean done = status.path("tenure").path("role").asText().equals("handed_over");
        return Optional.of(limit)
                .filter(JsonNode::isObject)
                .map(_ -> "%s over to cluster %s at tick %s"
                        .formatted(
                                done ? "Handed" : "Handing",
                                limit.path("successor").asText(),
                                limit.path("tick")));
    }

    private static void printWaits(JsonNode status) {
        var waits = new TickWaits(status.path("critical_paths").valueStream().toList());
        if (!waits.paths().isEmpty()) {
            System.out.printf("%nA tick of the last %d took %s%n", waits.paths().size(), waits.mean());
            waits.late(LATE_TICKS).forEach(tick -> System.out.println("Late tick " + tick));
        }
    }

    private static void printCertificatesAndProblems(Map<Integer, OwnWord> own) {
        own.values().stream()
                .flatMap(word -> word.status().path("certificates").valueStream())
                .map(certificate -> Json.MAPPER.convertValue(certificate, KeyFiles.Summary.class))
                .filter(KeyFiles.Summary::matters)
                .min(Comparator.comparingLong(KeyFiles.Summary::expiresMs))
                .ifPresent(first -> System.out.printf(
                        "%nThe first certificate expires at %s (%s).%n",
                        Instant.ofEpochMilli(first.expiresMs()), first.role()));
        Map<String, List<Integer>> tellers = new LinkedHashMap<>();
        own.forEach((id, word) -> word.problems()
                .distinct()
                .forEach(problem ->
                        tellers.computeIfAbsent(problem, _ -> new ArrayList<>()).add(id)));
        tellers.forEach((problem, ids) -> System.out.printf(
                "%s: %s%n", ids.size() == 1 ? "Server " + ids.getFirst() : ids.size() + " servers", problem));
    }

    private static void printServer(JsonNode status, JsonNode server, OwnWord word) {
        JsonNode own = word.status();
        OwnWord.Fault fault = word.fault();
        int id = server.path("id").asInt();
        List<JsonNode> shards = status.path("shards").valueStream().toList();
        List<JsonNode> ticks = own.path("ticks").valueStream().toList();
        List<JsonNode> recent = ticks.subList(Math.max(0, ticks.size() - RECENT_TICKS), ticks.size());
        System.out.printf(
                ROW,
                id,
                server.path("url").asText(),
                server.path("zone").asText().isEmpty()
                        ? "-"
                        : server.path("zone").asText(),
                // The speaker calls a server down that has no majority, or that it cannot reach itself.
                server.path("up").asBoolean() || !own.isMissingNode()
                        ? server.path("draining").asText(fault == null ? "up" : fault.state())
                        : "DOWN",
                shards.stream()
                        .filter(shard -> shard.path("leader").asInt(-1) == id)
                        .count(),
                shards.stream()
                        .flatMap(shard -> shard.path("replicas").valueStream())
                        .filter(replica -> replica.asInt(-1) == id)
                        .count(),
                recent.isEmpty() ? "-" : recent.getLast().path("tick").asText(),
                mean(recent, "match_cpu_ms"),
                mean(recent, "process_cpu_ms"),
                !own.has("rss_bytes")
                        ? "-"
                        : Long.toString(own.path("rss_bytes").asLong() / 1_000_000));
    }

    private static String mean(List<JsonNode> ticks, String field) {
        return ticks.isEmpty()
                ? "-"
                : Long.toString(Math.round(ticks.stream()
                                .mapToDouble(tick -> tick.path(field).asDouble())
                                .sum()
                        / ticks.size()));
    }
}
