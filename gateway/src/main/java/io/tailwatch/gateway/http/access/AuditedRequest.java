package io.tailwatch.gateway.http.access;

import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.WholeNumbers;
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
    private static final List<String> PARAMETERS =
            List.of("from", "until", "after", "since", "added_version", "seconds", "origin", "paths");

    private static final String PATH = "audited-path";
    private static final String ACTED_ON = "acted-on";
    private static final int MAX_TEXT_CHARS = 500;

    private AuditedRequest() {}

    /** For a value that a header or another parameter has decided. */
    public static void actsOn(RoutingContext request, String parameter, long value) {
        request.put(ACTED_ON, Map.of(parameter, Long.toString(value)));
    }

    /** To be called first in the route's handler, since a request that fails has left its route. */
    static String methodAndPath(RoutingContext request) {
        return (String) request.data().computeIfAbsent(PATH, _ -> fillRoute(request));
    }

    private static String fillRoute(RoutingContext request) {
        String route = Objects.requireNonNull(request.currentRoute()).getPath();
        return Arrays.stream(Objects.requireNonNull(route).split("/"))
                .map(step -> step.startsWith(":")
                        ? read(step.substring(1), Objects.requireNonNull(request.pathParam(step.substring(1))))
                        : step)
                .collect(Collectors.joining("/", request.request().method() + " ", ""));
    }

    static Map<String, String> parameters(RoutingContext request) {
        Map<String, String> parameters = new TreeMap<>();
        PARAMETERS.stream()
                .filter(request.request().params()::contains)
                .forEach(name ->
                        parameters.put(name, read(name, request.request().getParam(name, ""))));
        parameters.putAll(request.get(ACTED_ON, Map.of()));
        return parameters;
    }

    private static String read(String name, String text) {
        try {
            return switch (name) {
                case "feed", "origin" -> cut(text);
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
