package io.tailwatch.client;

import io.tailwatch.model.Hosts;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives Java's HTTP clients a URL that they take. A host that is not {@link Hosts#isStandard standard} is called at its
 * address, and its certificate is checked against the name. Thread-safe.
 */
public final class Targets {
    private static final int HTTPS_PORT = 443;

    private final Map<Hosts.Address, String> namesCalled = new ConcurrentHashMap<>();

    static boolean needsLookup(URI url) {
        return url.getHost() == null;
    }

    /** As {@link ClientOptions#newHttpClient}, for the URLs that {@link #of} gives. */
    public HttpClient newHttpClient(ClientOptions options) {
        return Http.newClient(options, this);
    }

    /** May wait for a name server. */
    public URI of(URI url) throws ConnectException {
        if (!needsLookup(url) && !url.getHost().endsWith(".")) {
            return url;
        }
        Hosts.Address called = Hosts.of(url).orElseThrow(() -> new ConnectException(url + " has no host"));
        String host = needsLookup(url) ? lookUp(called) : Hosts.withoutLastDot(called.host());
        return URI.create(url.getScheme() + "://" + Hosts.inUrl(host)
                + (called.port() < 0 ? "" : ":" + called.port())
                + url.getRawPath()
                + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery()));
    }

    private String lookUp(Hosts.Address called) throws ConnectException {
        try {
            String literal = InetAddress.getByName(called.host()).getHostAddress();
            namesCalled.put(
                    new Hosts.Address(literal, called.port() < 0 ? HTTPS_PORT : called.port()),
                    Hosts.withoutLastDot(called.host()));
            return literal;
        } catch (UnknownHostException e) {
            throw new ConnectException("cannot resolve " + e.getMessage());
        }
    }

    /** The name for which that address stands, if it was called in a name's place. */
    Optional<String> nameAt(String peerHost, int port) {
        return Optional.ofNullable(namesCalled.get(new Hosts.Address(peerHost.replaceAll("[\\[\\]]", ""), port)));
    }
}
