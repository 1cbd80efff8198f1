package io.tailwatch.gateway.map;

/** Degrees to Web Mercator, in a square world of side 2^{@value #BITS} with y growing southwards. */
final class Mercator {
    static final int BITS = 30;

    private Mercator() {}

    static int x(double lon) {
        return scale(lon / 360 + 0.5);
    }

    static int y(double lat) {
        return scale(0.5 - Math.log(Math.tan(Math.PI / 4 + Math.toRadians(lat) / 2)) / (2 * Math.PI));
    }

    private static int scale(double share) {
        return (int) Math.clamp(share * (1 << BITS), 0, (1 << BITS) - 1);
    }
}
