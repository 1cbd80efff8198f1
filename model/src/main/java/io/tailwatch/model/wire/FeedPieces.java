package io.tailwatch.model.wire;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The form of a result stream in which an event may come in several frames, its <em>pieces</em>, so that little is left to send once its slowest
 * result is found. Each is a {@link FeedCodec} frame with some of the results, and with a {@link Kind} after its length. An instance
 * puts one connection's events together. See journal/events-in-pieces.md.
 */
public final class FeedPieces {
    public static final String MEDIA_TYPE = "application/vnd.tailwatch.feed.v5";

    public enum Kind {
        /** It has all of its event but the earlier pieces' results. */
        LAST,
        EARLY,
        /** The same as {@link #LAST}, written after the deadline. So the earlier pieces' results are late too. */
        LAST_AND_LATE
    }

    private static final Kind[] KINDS = Kind.values();

    private final List<Result> early = new ArrayList<>();

    /** Adds a frame. */
    @SuppressWarnings("EnumOrdinal")
    public static void write(PackedEvent piece, Kind kind, ByteWriter out) {
        int start = out.extend(FeedCodec.LENGTH_BYTES);
        FeedCodec.writePayload(piece, out.unsigned(kind.ordinal()));
        FeedCodec.end(start, out);
    }

    /**
     * Makes the frame that starts there an early piece, and adds a last one with no results. Only that need be changed if
     * the deadline passes while the rest is written. Says where its kind is.
     */
    @SuppressWarnings("EnumOrdinal")
    public static int endApart(PackedEvent event, int start, ByteWriter out) {
        out.array()[start + FeedCodec.LENGTH_BYTES] = (byte) Kind.EARLY.ordinal();
        int kindAt = out.size() + FeedCodec.LENGTH_BYTES;
        var end = new PackedEvent(event.tick(), event.deadlineMillis(), new byte[0], new int[0], event.started());
        write(end.ofFeed(event.partial(), event.positions()), Kind.LAST, out);
        return kindAt;
    }

    /** Makes an event late, at the place that {@link #endApart} gave. */
    @SuppressWarnings("EnumOrdinal")
    public static void markLate(byte[] frames, int kindAt) {
        frames[kindAt] = (byte) Kind.LAST_AND_LATE.ordinal();
    }

    /** Takes the bytes that follow a frame's length, if there are any. Null until an event is whole. */
    public @Nullable FeedEvent take(byte[] payload) {
        ByteReader in = new ByteReader(payload);
        Kind kind = KINDS[in.unsignedInt()];
        FeedEvent piece = FeedCodec.decode(in, true);
        if (kind != Kind.EARLY && early.isEmpty()) {
            return piece;
        }
        early.addAll(piece.results());
        if (kind == Kind.EARLY) {
            return null;
        }
        early.sort(Comparator.comparingLong(Result::query));
        FeedEvent whole = new FeedEvent(
                piece.tick(),
                piece.deadlineMillis(),
                List.copyOf(early),
                piece.started(),
                piece.partial(),
                piece.positions());
        early.clear();
        return kind == Kind.LAST_AND_LATE ? whole.late() : whole;
    }
}
