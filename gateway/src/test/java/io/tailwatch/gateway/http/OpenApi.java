package io.tailwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.vertx.core.json.JsonObject;
import io.vertx.json.schema.Draft;
import io.vertx.json.schema.JsonSchema;
import io.vertx.json.schema.JsonSchemaOptions;
import io.vertx.json.schema.OutputFormat;
import io.vertx.json.schema.OutputUnit;
import io.vertx.json.schema.Validator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Holds the server's replies to its OpenAPI document. */
public final class OpenApi {
    public static final JsonNode DOCUMENT = load();
    private static final Map<JsonNode, Validator> VALIDATORS = new ConcurrentHashMap<>();

    private OpenApi() {}

    /** Fails unless the document describes this reply. */
    static void check(String method, String target, int status, String contentType, String body) {
        JsonNode responses = operation(method, target.replaceFirst("\\?.*", "")).path("responses");
        JsonNode response = responses.path(Integer.toString(status));
        if (response.isMissingNode()) {
            assertThat(status)
                    .as("%s %s gave %s", method, target, body)
                    .isIn(400, 401, 403, 404, 405, 409, 412, 413, 428, 429, 503, 504);
            response = DOCUMENT.at("/components/responses/Error");
        }
        if (response.has("$ref")) {
            response = DOCUMENT.at(response.get("$ref").asText().substring(1));
        }
        if (!response.has("content")) {
            assertThat(body).isEmpty();
            return;
        }
        JsonNode content = response.get("content").get(contentType.replaceFirst(";.*", ""));
        assertThat(content).as("content type %s of %s", contentType, target).isNotNull();
        if (content.has("schema")) {
            OutputUnit verdict = VALIDATORS
                    .computeIfAbsent(content.get("schema"), OpenApi::validator)
                    .validate(io.vertx.core.json.Json.decodeValue(body));
            assertThat(verdict.getValid())
                    .as("%s gave %s: %s", target, body, verdict)
                    .isTrue();
        }
    }

    private static JsonNode operation(String method, String path) {
        for (Map.Entry<String, JsonNode> entry : DOCUMENT.get("paths").properties()) {
            if (path.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]+"))
                    && entry.getValue().has(method.toLowerCase(Locale.ROOT))) {
                return entry.getValue().path(method.toLowerCase(Locale.ROOT));
            }
        }
        return DOCUMENT.path("no such operation");
    }

    private static Validator validator(JsonNode schema) {
        ObjectNode root = schema.deepCopy();
        root.set("$defs", DOCUMENT.at("/components/schemas"));
        return Validator.create(
                JsonSchema.of(new JsonObject(root.toString().replace("#/components/schemas/", "#/$defs/"))),
                new JsonSchemaOptions()
                        .setDraft(Draft.DRAFT202012)
                        .setBaseUri("app://")
                        .setOutputFormat(OutputFormat.Basic));
    }

    private static JsonNode load() {
        try (var in = OpenApi.class.getResourceAsStream("/web/openapi.yaml")) {
            return new YAMLMapper().readTree(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
