package io.tailwatch.gateway.streams;

import java.util.List;
import java.util.function.Predicate;

/** Some of a parcel's lines on their way to one write: all that are left, or an early piece. */
record Load(Parcel parcel, List<Order.Line> lines, boolean isEarly) {
    Order.Share share() {
        return parcel.share;
    }

    long weight() {
        long weight = 0;
        for (Order.Line line : lines) {
            weight += line.weight();
        }
        return weight;
    }

    /** About what its events take once they are encoded, if their matches' names have that length. */
    long bytes(Predicate<Order.Line> isBlank, int nameLength) {
        long bytes = 0;
        for (Order.Line line : lines) {
            boolean blank = isBlank.test(line);
            bytes += share().bytesOf(line, blank);
            bytes += blank || !share().kind().namesVehicles() ? 0 : (long) nameLength * line.weight();
        }
        return bytes;
    }

    /** Its streams ask again for the ticks that this leaves out. */
    Load firstHalf() {
        return new Load(parcel, lines.subList(0, lines.size() / 2), isEarly);
    }

    /** On the loop. */
    boolean isWanted() {
        for (Subscriber stream : share().streams()) {
            if (!stream.ended) {
                return true;
            }
        }
        return false;
    }
}
