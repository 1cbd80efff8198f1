package io.tailwatch.gateway.http.request;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.model.Names;
import io.tailwatch.model.wire.ApiNames;
import io.vertx.ext.web.RoutingContext;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Keeps a name in a path whole. The router would read some as another name, or as another route. */
public final class UrlPaths {
    private static final String NAME = "name-in-path";

    private static final Pattern DOTS =
            Pattern.compile("(/v1/(?:queries|vehicles)/)((?:\\.|%2[eE]){1,2})(|/results|/token|/path)");

    private static final Pattern ALSO_A_ROUTE = Pattern.compile("(/v1/queries/)(version|history)()");

    private UrlPaths() {}

    /** To come before any route. */
    public static void admit(RoutingContext request) {
        String path = Objects.requireNonNullElse(request.request().path(), "");
        if (!isUtf8(path)) {
            throw new Refusal(400, "the path is malformed: it must be UTF-8, percent-encoded");
        }
        if (!path.startsWith("/v1/queries/") && !path.startsWith("/v1/vehicles/")) {
            request.next();
            return;
        }
        Matcher name = DOTS.matcher(path);
        if (name.matches()
                || (name.usePattern(ALSO_A_ROUTE).matches()
                        && request.request().params().contains(ApiNames.QUERY_NAME))) {
            String text = URLDecoder.decode(name.group(2), UTF_8);
            String parameters = request.request().query();
            request.put(NAME, text);
            request.reroute(
                    name.group(1) + Names.number(text) + name.group(3) + (parameters == null ? "" : "?" + parameters));
        } else {
            request.next();
        }
    }

    /** As it goes in a path or a header. */
    public static String encoded(String name) {
        return URLEncoder.encode(name, UTF_8).replace("+", "%20");
    }

    static String id(RoutingContext request) {
        return request.get(NAME, Objects.requireNonNull(request.pathParam("id")));
    }

    /** A lenient decoder reads every wrong byte as the same character. */
    private static boolean isUtf8(String path) {
        for (int i = 0; i < path.length(); i++) {
            if (path.charAt(i) > 0x7f) {
                return false;
            }
        }
        try {
            if (path.contains("%")) {
                UTF_8.newDecoder()
                        .decode(ByteBuffer.wrap(
                                URLDecoder.decode(path, ISO_8859_1).getBytes(ISO_8859_1)));
            }
            return true;
        } catch (CharacterCodingException | IllegalArgumentException _) {
            return false;
        }
    }
}
