package io.tailwatch.gateway.streams;

import io.tailwatch.region.results.TickResults;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is left to send of one {@link Order.Share}. On the loop, but for the worker that has its piece. See journal/events-in-pieces.md. */
final class Parcel {
    /** A write costs about as much as sending so many results. */
    static final int LEAST_PIECE_RESULTS = 100;

    final Order.Share share;
    List<Order.Line> lines;

    /** Of the early pieces that have been written. */
    EncodedEvents.Tally sent = EncodedEvents.Tally.NONE;

    /** While a piece is being made, which nothing may overtake. */
    boolean busy;

    Parcel(Order.Share share) {
        this.share = share;
        lines = share.lines();
    }

    /** Takes the results that are final, if those are worth a piece and its streams read pieces. For a batch of one tick. */
    Order.@Nullable Line cutPiece(TickResults results) {
        if (busy
                || share.kind().format() != Format.BINARY_IN_PIECES
                || lines.isEmpty()
                || lines.getFirst().places().length < LEAST_PIECE_RESULTS) {
            return null;
        }
        Order.Line line = lines.getFirst();
        IntArrayList ready = new IntArrayList(line.places().length);
        IntArrayList rest = new IntArrayList(line.places().length);
        for (int i = 0; i < line.places().length; i++) {
            (results.isAnswered(line.places()[i]) ? ready : rest).add(i);
        }
        if (ready.size() < LEAST_PIECE_RESULTS) {
            return null;
        }
        busy = true;
        lines = List.of(only(line, rest, line.started()));
        return only(line, ready, List.of());
    }

    private static Order.Line only(Order.Line line, IntArrayList indexes, List<Long> started) {
        int[] places = new int[indexes.size()];
        for (int i = 0; i < places.length; i++) {
            places[i] = line.places()[indexes.getInt(i)];
        }
        NamedQueries named = line.named().only(indexes.toIntArray());
        int weight = (int) ((long) line.weight() * places.length / line.places().length);
        return new Order.Line(line.tick(), named, places, started, weight, line.partial());
    }
}
