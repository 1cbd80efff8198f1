package io.tailwatch.gateway.streams;

import java.util.List;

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
    long bytes(boolean lost, int nameLength) {
        long bytes = lost || !share().kind().namesVehicles() ? 0 : nameLength * weight();
        for (Order.Line line : lines) {
            bytes += share().bytesOf(line, lost);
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
