package io.tailwatch.model;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Hosts as resolvers and containers give them. {@link URI} and Java's TLS keep to older rules: they take no underscore, as in
 * {@code stack_web}, and no last label that begins with a digit, as in {@code web.1}.
 */
public final class Hosts {
    /** An IPv6 host has no brackets, and the port is less than 0 if there is none. */
    public record Address(String host, int port) {}

    private static final int MAX_LENGTH = 253;
    private static final String LABEL = "\\w[\\w-]{0,62}";
    private static final Pattern NAME = Pattern.compile("(?=.*[A-Za-z_])(" + LABEL + "\\.)*" + LABEL + "\\.?");
    private static final Pattern AUTHORITY = Pattern.compile("(?:\\[(.*:.*)]|([^:]+))(?::(\\d{1,5})?)?");

    private Hosts() {}

    public static boolean isValid(String host) {
        return withoutLastDot(host).length() <= MAX_LENGTH
                && (NAME.matcher(host).matches() || isStandard(host));
    }

    /** Whether Java's own URLs and TLS take it, once any last dot is gone. */
    public static boolean isStandard(String host) {
        try {
            return inUrl(host).equals(new URI("http", null, host, 1, null, null, null).getHost());
        } catch (URISyntaxException e) {
            return false;
        }
    }

    /** Reads {@code HOST} or {@code HOST:PORT}. */
    public static Optional<Address> parse(String authority) {
        Matcher parts = AUTHORITY.matcher(authority);
        if (!parts.matches()) {
            return Optional.empty();
        }
        String host = parts.group(1) == null ? parts.group(2) : parts.group(1);
        int port = parts.group(3) == null ? -1 : Integer.parseInt(parts.group(3));
        return Optional.of(new Address(host, port)).filter(address -> isValid(host));
    }

    public static Optional<Address> of(URI url) {
        return Optional.ofNullable(url.getRawAuthority())
                .flatMap(authority -> parse(authority.substring(authority.indexOf('@') + 1)));
    }

    /** The dot only tells a resolver that the name is absolute. Certificates and TLS have the name without it. */
    public static String withoutLastDot(String host) {
        return host.endsWith(".") ? host.substring(0, host.length() - 1) : host;
    }

    public static String inUrl(String host) {
        return host.contains(":") ? "[" + host + "]" : host;
    }
}
