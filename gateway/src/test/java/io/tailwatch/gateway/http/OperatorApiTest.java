package io.tailwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.gateway.http.access.AuditLog;
import io.tailwatch.gateway.http.operator.LoadBoard;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.RequestMemory;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.Member;
import io.vertx.ext.web.Route;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OperatorApiTest {
    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.WALL);

    @Test
    void isAliveBeforeItIsReady() {
        api.get("/readyz").assertJson("{'ready':true}");
        api.cluster.ready = false;
        api.get("/readyz").assertRefused(503, "not ready");
        api.cluster.majority = false;
        api.get("/readyz").assertRefused(503, "majority");
        api.get("/healthz").assertJson("{'alive':true}");
        assertThat(api.get("/v1/status").json().get("clock").asText()).isEqualTo("wall");
    }

    @Test
    void everyErrorIsJson() {
        api.get("/v2/nothing").assertRefused(404, "/v2/nothing");
        api.send("DELETE", "/v1/positions", "").assertRefused(405, "DELETE /v1/positions");
        api.get("/" + "x".repeat(17_000)).assertRefused(400, "malformed");
        api.send("POST", "/v1/ticks/3/close", "").assertRefused(400, "manual");
    }

    @Test
    void addsAndRetiresMembers() {
        String member = "{'id':5,'host':'five','http_port':1,'peer_port':2}";
        api.send("POST", "/v1/members", member).assertJson(member);
        assertThat(api.cluster.members).contains(new Member(5, "five", 1, 2));
        api.send("POST", "/v1/members", "{'id':6,'host':'six'}").assertRefused(400, "http_port is missing");
        api.send("POST", "/v1/members", member.replace("5", "1000000000")).assertRefused(400, "id must be");
        for (String host : List.of("a\\nb", "a b", "a/b", "user@a", "a:80", "")) {
            api.send("POST", "/v1/members", member.replace("five", host)).assertRefused(400, "host must be");
        }
        api.send("PUT", "/v1/replicas", "{'replicas':5}").assertJson("{'replicas':5}");
        api.send("PUT", "/v1/replicas", "{'replicas':4}").assertRefused(400, "3 or 5");
        api.send("PUT", "/v1/replicas", "[]").assertRefused(400, "replicas");
        api.send("DELETE", "/v1/members/5", "").assertJson("{'id':5}");
        api.send("DELETE", "/v1/members/5", "").assertRefused(400, "no server 5");
    }

    @Test
    void drawsTheGraphAndItsRegions() {
        api.get("/v1/map/bounds").assertJson("{'south':10.0,'west':20.0,'north':10.001,'east':20.002}");
        assertThat(api.get("/v1/map/roads/10/568/483").json().get("lines")).hasSize(8);
        assertThat(api.get("/v1/map/roads/10/568/400").json().get("lines")).isEmpty();
        api.get("/v1/map/roads/10/1024/0").assertRefused(400, "x must be");
        JsonNode owners = api.get("/v1/map/regions").json().get("owners");
        assertThat(owners.get(0).get(0).asInt()).isIn(0, 1);
    }

    @Test
    void namesAPortThatIsInUse() {
        GatewayParts samePort = api.parts(api.parts.self(), api.cluster, TestGateway.TWO_ROADS, null, null);
        assertThatThrownBy(() -> Gateway.start(samePort))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll(":" + api.parts.self().httpPort(), "Address already in use");
    }

    @Test
    void theOpenApiDocumentListsExactlyTheRoutes() {
        GatewayParts parts = api.parts(api.parts.self(), api.cluster, TestGateway.TWO_ROADS, null, null);
        Set<String> served = new HashSet<>();
        for (Route route : new Routes(parts, new RequestMemory(0), new LoadBoard(parts), new AuditLog(parts))
                .router(api.vertx.getOrCreateContext(), 1)
                .getRoutes()) {
            if (route.getPath() == null) {
                continue;
            }
            String path = route.getPath().replaceAll(":(\\w+)", "{$1}");
            route.methods().forEach(method -> served.add(method.name().toLowerCase(Locale.ROOT) + " " + path));
        }
        served.removeIf(route -> route.matches("(head|options) .*") || route.equals("get /") || route.contains("."));
        Set<String> documented = new HashSet<>();
        OpenApi.DOCUMENT
                .get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((key, _) -> documented.add(key + " " + path)));
        documented.removeIf(route -> route.startsWith("parameters "));
        assertThat(served).containsExactlyInAnyOrderElementsOf(documented);
    }

    @Test
    void aMembersPageMayCallAnyServerButNoOtherPageMay() {
        try (TestGateway server = new TestGateway(Schedule.MANUAL)) {
            server.cluster.members.add(new Member(1, "127.0.0.1", 7401, 7402));
            assertThat(server.get("/v1/status", "Origin", "http://localhost:7401")
                            .status())
                    .isEqualTo(200);
            for (String origin : List.of("http://127.0.0.1:7402", "https://127.0.0.1:7401", "null")) {
                server.get("/v1/status", "Origin", origin).assertRefused(403, "another site");
            }
        }
    }

    @Test
    void aProbeMayAskWithOptionsAndIsNoRefusedRequest() throws Exception {
        var options = HttpRequest.newBuilder(api.uri("/readyz"))
                .method("OPTIONS", HttpRequest.BodyPublishers.noBody())
                .build();
        HttpResponse<Void> ready = api.client.send(options, HttpResponse.BodyHandlers.discarding());
        assertThat(ready.statusCode()).isEqualTo(200);
        assertThat(ready.headers().firstValue("Cache-Control")).contains("no-store");

        api.cluster.ready = false;
        assertThat(api.client
                        .send(options, HttpResponse.BodyHandlers.discarding())
                        .statusCode())
                .isEqualTo(503);
        assertThat(api.get("/metrics").body()).doesNotContain("tailwatch_refused_requests_total{status=\"503\"} 1");
    }

    @Test
    void aPreflightAllowsTheHeadersThatItAsksFor() throws Exception {
        var preflight = HttpRequest.newBuilder(api.uri("/v1/queries/7/results"))
                .method("OPTIONS", HttpRequest.BodyPublishers.noBody())
                .header("Origin", api.uri("").toString())
                .header("Access-Control-Request-Headers", "traceparent,x-requested-with")
                .build();
        assertThat(api.client
                        .send(preflight, HttpResponse.BodyHandlers.discarding())
                        .headers()
                        .firstValue("Access-Control-Allow-Headers"))
                .contains("traceparent,x-requested-with");
    }

    /** A generated client throws at a field that its schema neither declares nor allows, and the status gains fields. */
    @Test
    void everyPartOfTheStatusAllowsFurtherFields() {
        List<JsonNode> objects = new ArrayList<>();
        for (var left = new ArrayDeque<>(List.of(OpenApi.DOCUMENT.at("/components/schemas/Status")));
                !left.isEmpty(); ) {
            JsonNode schema = left.remove();
            schema.forEach(left::add);
            if (schema.has("$ref")) {
                left.add(OpenApi.DOCUMENT.at(schema.get("$ref").asText().substring(1)));
            }
            if (schema.has("properties")) {
                objects.add(schema);
            }
        }
        assertThat(objects)
                .hasSizeGreaterThan(1)
                .allMatch(schema -> schema.path("additionalProperties").asBoolean());
    }

    /** Jackson reads a number as a string too, so a generated client finds that an id fits both forms. */
    @Test
    void noSchemaAsksForExactlyOneOfItsForms() {
        assertThat(OpenApi.DOCUMENT.findValues("oneOf")).isEmpty();
    }
}
