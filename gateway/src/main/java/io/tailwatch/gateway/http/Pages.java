package io.tailwatch.gateway.http;

import io.tailwatch.gateway.http.access.OtherOrigins;
import io.vertx.core.buffer.Buffer;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The live map's files and the OpenAPI document. They hold no data, so they need no token. */
final class Pages {
    private static final String LEAFLET = "/META-INF/resources/webjars/leaflet/1.9.4/dist";
    private static final List<String> OWN_FILES = List.of(
            "openapi.yaml",
            "style.css",
            "icon.svg",
            "app.js",
            "api.js",
            "signin.js",
            "servers.js",
            "list.js",
            "evidence.js",
            "odometer.js",
            "lag.js",
            "unseen.js",
            "incident.js",
            "ids.js",
            "fleet.js",
            "dom.js",
            "roads.js",
            "rider.js",
            "record.js",
            "own.js",
            "memory.js",
            "trails.js",
            "verdict.js",
            "cluster.js");
    private static final Map<String, String> MEDIA_TYPES = Map.of(
            "html", "text/html",
            "css", "text/css",
            "js", "text/javascript",
            "svg", "image/svg+xml",
            "yaml", "application/yaml");

    private final Map<String, Page> byPath = new LinkedHashMap<>();

    private record Page(String mediaType, Buffer content) {}

    Pages() {
        load("/", "/web/index.html");
        load("/leaflet.js", LEAFLET + "/leaflet.js");
        load("/leaflet.css", LEAFLET + "/leaflet.css");
        OWN_FILES.forEach(name -> load("/" + name, "/web/" + name));
    }

    /** The same page, started by a script that shows only incidents. */
    static Pages ofArchive() {
        Pages pages = new Pages();
        pages.load("/app.js", "/web/archive.js");
        pages.load("/times.js", "/web/times.js");
        pages.byPath.remove("/openapi.yaml");
        return pages;
    }

    void addTo(Router router, OtherOrigins origins) {
        // A page may outlive every server that was a member when it loaded, so the policy cannot list them.
        addTo(router, origins.parts().keys() == null ? "http:" : "https:");
    }

    /** @param scheme of the other servers that the page may call, or empty for none */
    void addTo(Router router, String scheme) {
        byPath.forEach((path, page) -> router.get(path)
                .handler(request -> request.response()
                        .putHeader("Content-Type", page.mediaType() + "; charset=utf-8")
                        .putHeader(
                                "Content-Security-Policy",
                                "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'; connect-src 'self' "
                                        + scheme)
                        .putHeader("X-Content-Type-Options", "nosniff")
                        .putHeader("Cache-Control", "no-cache")
                        .end(page.content())));
    }

    private void load(String path, String resource) {
        String mediaType = Objects.requireNonNull(MEDIA_TYPES.get(resource.substring(resource.lastIndexOf('.') + 1)));
        try (InputStream in = Objects.requireNonNull(Pages.class.getResourceAsStream(resource), resource)) {
            byPath.put(path, new Page(mediaType, Buffer.buffer(in.readAllBytes())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
