package io.tailwatch.gateway.http.access;

import io.tailwatch.gateway.http.request.Id;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.Names;
import io.tailwatch.model.WholeNumbers;
import io.tailwatch.model.wire.ApiNames;
import io.vertx.ext.web.RoutingContext;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A request as the server read it. A number has many spellings, and a search of the audit log must find them all. */
public final class AuditedRequest {
    /** The parameters that say what was read. Others may be secret, or of any length. */
    private static final List<String> PARAMETERS = List.of(
            "from",
            "until",
            "after",
            "since",
            "added_version",
            "seconds",
            "origin",
            "paths",
            ApiNames.QUERY_NAME,
            ApiNames.AS_OF);

    private static final String PATH = "audited-path";
    private static final String ACTED_ON = "acted-on";
    private static final String NAME = "audited-name";

    /** Holds any name. */
    private static final int MAX_TEXT_CHARS = 2 * Names.MAX_CHARS;

    private AuditedRequest() {}

    /** For a value that a header or another parameter has decided. */
    public static void actsOn(RoutingContext request, String parameter, long value) {
        actsOn(request, parameter, Long.toString(value));
    }

    public static void actsOn(RoutingContext request, String parameter, String value) {
        Map<String, String> all = new TreeMap<>(request.get(ACTED_ON, Map.<String, String>of()));
        all.put(parameter, value);
        request.put(ACTED_ON, all);
    }

    /** To be called first in the route's handler, since a request that fails has left its route. */
    static String methodAndPath(RoutingContext request) {
        if (request.get(PATH) == null) {
            request.put(PATH, fillRoute(request));
        }
        return Objects.requireNonNull(request.get(PATH));
    }

    private static String fillRoute(RoutingContext request) {
        String route = Objects.requireNonNull(
                Objects.requireNonNull(request.currentRoute()).getPath());
        return Arrays.stream(route.split("/"))
                .map(step -> step.startsWith(":") ? fill(request, route, step.substring(1)) : step)
                .collect(Collectors.joining("/", request.request().method() + " ", ""));
    }

    /** A name could pass for more of the path, so its number stands there, and it goes among the parameters. */
    private static String fill(RoutingContext request, String route, String step) {
        String text = Objects.requireNonNull(request.pathParam(step));
        if (!step.equals("id") || route.startsWith("/v1/members/")) {
            return read(step, text);
        }
        try {
            Id id = Id.inPath(request, step);
            String name = id.name();
            if (name != null) {
                request.put(
                        NAME, Map.of(route.startsWith("/v1/queries/") ? ApiNames.QUERY_NAME : "vehicle_name", name));
            }
            return Long.toString(id.number());
        } catch (Refusal notActedOn) {
            return "-";
        }
    }

    static Map<String, String> parameters(RoutingContext request) {
        Map<String, String> parameters = new TreeMap<>();
        PARAMETERS.stream()
                .filter(request.request().params()::contains)
                .forEach(name ->
                        parameters.put(name, read(name, request.request().getParam(name, ""))));
        parameters.putAll(request.get(NAME, Map.of()));
        parameters.putAll(request.get(ACTED_ON, Map.of()));
        return parameters;
    }

    private static String read(String name, String text) {
        try {
            return switch (name) {
                case "feed", "origin", "after", ApiNames.QUERY_NAME, ApiNames.AS_OF -> cut(text);
                case "paths" -> Boolean.toString(Numbers.flag(name, text));
                default -> Long.toString(WholeNumbers.parse(text));
            };
        } catch (NumberFormatException | Refusal notActedOn) {
            return cut(text);
        }
    }

    private static String cut(String text) {
        return text.substring(0, Math.min(text.length(), MAX_TEXT_CHARS));
    }
}
