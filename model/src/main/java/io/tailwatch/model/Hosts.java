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
    private static final Pattern MAY_END_IN_A_PORT = Pattern.compile(".*:[1-9]\\d{3}");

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

    /**
     * The same, and also an IPv6 address without brackets, as orchestrators list them. Its last group could be a port if it has four
     * decimal digits, so such an address needs the brackets.
     */
    public static Optional<Address> parseListed(String text) {
        boolean isBare =
                isBareIpv6(text) && !(MAY_END_IN_A_PORT.matcher(text).matches() && isBareIpv6(beforePort(text)));
        return isBare ? Optional.of(new Address(text, -1)) : parse(text);
    }

    /** To follow the refusal of a host or URL. Empty unless that has an IPv6 address without its brackets. */
    public static String bracketsHint(String text) {
        String authority = text.replaceAll("^\\w+://|/.*", "");
        return isBareIpv6(authority) || isBareIpv6(beforePort(authority))
                ? "; put an IPv6 address in brackets, as in [2001:db8::a]:7400"
                : "";
    }

    private static boolean isBareIpv6(String text) {
        return text.contains(":") && !text.contains("[") && isStandard(text);
    }

    private static String beforePort(String text) {
        return text.substring(0, Math.max(0, text.lastIndexOf(':')));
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
