package io.tailwatch.testkit;

/** Names whose SHA-256, cut to the 62 bits of an id, are equal. A birthday search found them. */
public final class Clashes {
    public record Pair(String first, String second, long number) {}

    public static final Pair ONE = new Pair("car-267c7e1e79f07fb8", "car-0f46e1f83baedb39", 5258688555394063239L);
    public static final Pair OTHER = new Pair("car-32320200471fe5ce", "car-3b41436f03eb2e49", 7608903582946522518L);

    private Clashes() {}
}
