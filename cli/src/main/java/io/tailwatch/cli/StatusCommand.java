package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.wire.Json;
import io.tailwatch.tools.TickWaits;
import io.tailwatch.transport.tls.KeyFiles;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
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
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Shows a cluster's state. Exits with 1 if a server is down or refuses, or a shard has no leader.",
        footer = {"  tailwatch status --url http://127.0.0.1:7400", "  tailwatch status --cluster marrow --json"})
final class StatusCommand implements Callable<Integer> {
    /** Stands in the place of the status of a server that turns clients away. */
    private static final String REFUSAL = "refusal";

    private static final int RECENT_TICKS = 10;
    private static final int LATE_TICKS = 5;
    private static final String ROW = "%-7s %-28s %-10s %-10s %6s %9s %12s %9s %11s %7s%n";

    @Mixin
    private ConnectOptions connect;

    @Option(names = "--json", description = "Print one server's /v1/status as it is.")
    private boolean json;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (TailwatchClient client =
                new TailwatchClient(connect.clientOptions().withGiveUpAfter(Duration.ofSeconds(2)))) {
            JsonNode status = client.status();
            long leaderless = status.path("shards")
                    .valueStream()
                    .filter(shard -> !isServer(shard.path("leader")))
                    .count();
            Map<Integer, JsonNode> own = new TreeMap<>();
            for (JsonNode server : status.path("servers")) {
                own.put(server.path("id").asInt(), ownStatus(client, server));
            }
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
            boolean anyRefuses = own.values().stream().anyMatch(one -> one.has(REFUSAL));
            return allUp && !anyRefuses && leaderless == 0 ? 0 : Main.FAILED;
        }
    }

    private static boolean isServer(JsonNode id) {
        return id.asInt(-1) >= 0;
    }

    private static void printSummary(JsonNode status, long leaderless) {
        JsonNode leader = status.path("control_leader");
        System.out.printf(
                "As server %s sees it: %s clock, ticks of %s ms, window %s, control leader %s, %d shards (%d without a leader)%n",
                status.path("server").asText(),
                status.path("clock").asText(),
                status.path("tick_ms").asText(),
                status.path("window").asText(),
                isServer(leader) ? leader.asText() : "none",
                status.path("shards").size(),
                leaderless);
        tenureOf(status).ifPresent(System.out::println);
        JsonNode headroom = status.path("headroom");
        System.out.printf(
                Locale.ROOT,
                "About %,d vehicles, with room for %,d more; %,d queries, with room for %,d more%n%n",
                headroom.path("vehicles").asLong(),
                headroom.path("room_for_vehicles").asLong(),
                headroom.path("queries").asLong(),
                headroom.path("room_for_queries").asLong());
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

    private static void printCertificatesAndProblems(Map<Integer, JsonNode> own) {
        own.values().stream()
                .flatMap(status -> status.path("certificates").valueStream())
                .map(certificate -> Json.MAPPER.convertValue(certificate, KeyFiles.Summary.class))
                .filter(KeyFiles.Summary::matters)
                .min(Comparator.comparingLong(KeyFiles.Summary::expiresMs))
                .ifPresent(first -> System.out.printf(
                        "%nThe first certificate expires at %s (%s).%n",
                        Instant.ofEpochMilli(first.expiresMs()), first.role()));
        Map<String, List<Integer>> tellers = new LinkedHashMap<>();
        own.forEach((id, status) -> Stream.concat(
                        Stream.ofNullable(status.get(REFUSAL)),
                        status.path("problems").valueStream())
                .forEach(problem -> tellers.computeIfAbsent(problem.asText(), _ -> new ArrayList<>())
                        .add(id)));
        tellers.forEach((problem, ids) -> System.out.printf(
                "%s: %s%n", ids.size() == 1 ? "Server " + ids.getFirst() : ids.size() + " servers", problem));
    }

    private static void printServer(JsonNode status, JsonNode server, JsonNode own) {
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
                own.has(REFUSAL)
                        ? "REFUSES"
                        : server.path("up").asBoolean()
                                ? server.path("draining").asText("up")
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

    private static JsonNode ownStatus(TailwatchClient client, JsonNode server) throws InterruptedException {
        try {
            return server.path("up").asBoolean()
                    ? client.status(URI.create(server.path("url").asText()))
                    : Json.MAPPER.missingNode();
        } catch (ClientException e) {
            // Its peers may reach a server that this machine cannot, or know it by a name that only they trust.
            boolean refuses =
                    e.status() == 401 || String.valueOf(e.getMessage()).contains("has expired");
            return refuses ? Json.MAPPER.createObjectNode().put(REFUSAL, e.getMessage()) : Json.MAPPER.missingNode();
        }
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
