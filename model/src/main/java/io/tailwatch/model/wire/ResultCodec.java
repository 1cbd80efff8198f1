package io.tailwatch.model.wire;

import io.tailwatch.model.Result;
import io.tailwatch.model.Status;

/**
 * A result without its tick, in {@link ByteWriter} integers: query, status (0 exact, 1 no path, 2 late, 3
 * incomplete), silent ticks + 1, match count, then for each match its vehicle, its score minus the one before, and its
 * silent ticks.
 */
public final class ResultCodec {
    private static final Status[] STATUSES = Status.values();

    private ResultCodec() {}

    public static void write(Result result, ByteWriter out) {
        write(result, true, out);
    }

    @SuppressWarnings("EnumOrdinal")
    static void write(Result result, boolean withSilences, ByteWriter out) {
        long[] vehicles = result.vehicles();
        long[] scores = result.scoresDm();
        out.unsigned(result.query())
                .unsigned(result.status().ordinal())
                .unsigned(result.riderSilentTicks() + 1L)
                .unsigned(vehicles.length);
        long previous = 0;
        for (int i = 0; i < vehicles.length; i++) {
            out.unsigned(vehicles[i]).unsigned(scores[i] - previous);
            if (withSilences) {
                out.unsigned(result.silentTicks()[i]);
            }
            previous = scores[i];
        }
    }

    public static byte[] record(Result result) {
        ByteWriter out = new ByteWriter(0);
        write(result, out);
        return out.toArray();
    }

    public static long queryOf(byte[] record) {
        return new ByteReader(record).unsigned();
    }

    public static Status statusOf(byte[] record) {
        return STATUSES[record[statusAt(record)]];
    }

    /** The record of {@link Result#late}. */
    @SuppressWarnings("EnumOrdinal")
    public static byte[] late(byte[] record) {
        if (statusOf(record) == Status.INCOMPLETE) {
            return record;
        }
        byte[] late = record.clone();
        late[statusAt(record)] = (byte) Status.LATE.ordinal();
        return late;
    }

    private static int statusAt(byte[] record) {
        int at = 0;
        while (record[at] < 0) {
            at++;
        }
        return at + 1;
    }

    public static Result read(long tick, ByteReader in) {
        long query = in.unsigned();
        Status status = STATUSES[in.unsignedInt()];
        int riderSilentTicks = in.unsignedInt() - 1;
        long[] vehicles = new long[in.unsignedInt()];
        long[] scores = new long[vehicles.length];
        int[] silentTicks = new int[vehicles.length];
        long score = 0;
        for (int i = 0; i < vehicles.length; i++) {
            vehicles[i] = in.unsigned();
            score += in.unsigned();
            scores[i] = score;
            silentTicks[i] = in.unsignedInt();
        }
        return new Result(query, tick, status, riderSilentTicks, vehicles, scores, silentTicks);
    }
}
