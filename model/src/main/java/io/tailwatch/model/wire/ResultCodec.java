package io.tailwatch.model.wire;

import io.tailwatch.model.Result;
import io.tailwatch.model.Status;

/**
 * A result without its tick, in {@link ByteWriter} integers: query, status (0 exact, 1 no path, 2 late, 3
 * incomplete), silent ticks + 1, match count, then for each match its vehicle, its score minus the one before, and its
 * silent ticks. If the status has 4 added, each match ends with its lag.
 */
public final class ResultCodec {
    private static final Status[] STATUSES = Status.values();
    private static final int[] NO_LAGS = {};

    /** Added to the status. */
    static final int LAGS = 4;

    /** In a record's head, and at most in a match. */
    private static final int NUMBERS = 4;

    private ResultCodec() {}

    public static void write(Result result, ByteWriter out) {
        write(result, true, result.hasLags(), out);
    }

    @SuppressWarnings("EnumOrdinal")
    static void write(Result result, boolean withSilences, boolean withLags, ByteWriter out) {
        long[] vehicles = result.vehicles();
        long[] scores = result.scoresDm();
        int[] silentTicks = result.silentTicks();
        int start = out.size();
        // The writer may have room for just the record, which must then not be written past its end.
        boolean roomy = out.array().length - start >= NUMBERS * (1 + vehicles.length) * ByteWriter.MAX_VARINT_BYTES;
        byte[] bytes = roomy ? out.array() : new byte[NUMBERS * (1 + vehicles.length) * ByteWriter.MAX_VARINT_BYTES];
        int at = ByteWriter.put(result.query(), bytes, roomy ? start : 0);
        at = ByteWriter.put(result.status().ordinal() | (withLags ? LAGS : 0), bytes, at);
        at = ByteWriter.put(result.riderSilentTicks() + 1L, bytes, at);
        at = ByteWriter.put(vehicles.length, bytes, at);
        long previous = 0;
        for (int i = 0; i < vehicles.length; i++) {
            at = ByteWriter.put(vehicles[i], bytes, at);
            at = ByteWriter.put(scores[i] - previous, bytes, at);
            if (withSilences) {
                at = ByteWriter.put(silentTicks[i], bytes, at);
            }
            if (withLags) {
                at = ByteWriter.put(result.lagTicks()[i], bytes, at);
            }
            previous = scores[i];
        }
        if (roomy) {
            out.extend(at - start);
        } else {
            out.raw(bytes, 0, at);
        }
    }

    /** The record of {@link Result#noPath} or {@link Result#incomplete}. An overloaded tick needs very many, just before its deadline. */
    @SuppressWarnings("EnumOrdinal")
    public static void writeEmpty(long query, Status status, ByteWriter out) {
        out.unsigned(query).unsigned(status.ordinal()).unsigned(0).unsigned(0);
    }

    public static int sizeOfEmpty(long query) {
        return ByteWriter.unsignedBytes(query) + NUMBERS - 1;
    }

    public static Status statusOf(byte[] records, int start) {
        return STATUSES[records[statusAt(records, start)] & ~LAGS];
    }

    static boolean hasLags(byte[] records, int start) {
        return (records[statusAt(records, start)] & LAGS) != 0;
    }

    /** Whether the record comes from a search, and so knows its rider. */
    public static boolean hasRider(byte[] records, int start) {
        return records[statusAt(records, start) + 1] != 0;
    }

    public static int matchesOf(byte[] records, int start) {
        int at = statusAt(records, start) + 1;
        while (records[at] < 0) {
            at++;
        }
        return new ByteReader(records, at + 1).unsignedInt();
    }

    /** Reads a record, puts its vehicles into the array from that place on, and gives the place after them. */
    static int readVehicles(ByteReader in, long[] vehicles, int from) {
        in.id();
        boolean hasLags = (in.unsigned() & LAGS) != 0;
        in.unsigned();
        int end = from + in.unsignedInt();
        for (int i = from; i < end; i++) {
            vehicles[i] = in.id();
            in.skipTwo();
            if (hasLags) {
                in.unsigned();
            }
        }
        return end;
    }

    /** Makes it the record of {@link Result#late}. */
    @SuppressWarnings("EnumOrdinal")
    static void markLate(byte[] records, int start) {
        int at = statusAt(records, start);
        if ((records[at] & ~LAGS) != Status.INCOMPLETE.ordinal()) {
            records[at] = (byte) (Status.LATE.ordinal() | (records[at] & LAGS));
        }
    }

    @SuppressWarnings("EnumOrdinal")
    static void markIncomplete(byte[] records, int start) {
        int at = statusAt(records, start);
        records[at] = (byte) (Status.INCOMPLETE.ordinal() | (records[at] & LAGS));
    }

    private static int statusAt(byte[] records, int start) {
        int at = start;
        while (records[at] < 0) {
            at++;
        }
        return at + 1;
    }

    public static Result read(long tick, ByteReader in) {
        long query = in.id();
        int code = in.unsignedInt();
        Status status = STATUSES[code & ~LAGS];
        int riderSilentTicks = in.unsignedInt() - 1;
        long[] vehicles = new long[in.unsignedInt()];
        long[] scores = new long[vehicles.length];
        int[] silentTicks = new int[vehicles.length];
        int[] lagTicks = (code & LAGS) == 0 ? NO_LAGS : new int[vehicles.length];
        long score = 0;
        for (int i = 0; i < vehicles.length; i++) {
            vehicles[i] = in.id();
            score += in.unsigned();
            scores[i] = score;
            silentTicks[i] = in.unsignedInt();
            if (lagTicks.length > 0) {
                lagTicks[i] = in.unsignedInt();
            }
        }
        return new Result(query, tick, status, riderSilentTicks, vehicles, scores, silentTicks, lagTicks);
    }
}
