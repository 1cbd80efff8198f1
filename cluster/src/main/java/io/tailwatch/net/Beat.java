package io.tailwatch.net;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.OptionalLong;

/**
 * A heartbeat. It gets no reply: the next one in the other direction echoes it, which proves a round trip with half the
 * messages. Times are nanoseconds on the sender's monotonic clock.
 *
 * @param run tells one start of the sender's process from another
 * @param wallOffset what the sender adds to its monotonic clock to get its own wall clock
 * @param agreedOffset the same for the majority's time, if it knows that
 * @param asks whether the sender wants a beat at every turn
 * @param echo the latest beat that the sender has had from the receiver
 */
record Beat(
        long run,
        long membersVersion,
        long sent,
        long wallOffset,
        OptionalLong agreedOffset,
        boolean hasMajority,
        boolean asks,
        Echo echo,
        byte[] announcements) {
    /** {@code sent} is on the clock of the server whose beat is echoed, {@code received} on the other's. */
    record Echo(long run, long sent, long received) {
        /** Runs are positive. */
        static final Echo NONE = new Echo(0, 0, 0);
    }

    static Beat read(byte[] bytes) {
        var in = new ByteReader(bytes);
        return new Beat(
                in.unsigned(),
                in.signed(),
                in.signed(),
                in.signed(),
                in.unsigned() == 1 ? OptionalLong.of(in.signed()) : OptionalLong.empty(),
                in.unsigned() == 1,
                in.unsigned() == 1,
                new Echo(in.unsigned(), in.signed(), in.signed()),
                in.block());
    }

    byte[] write() {
        var out = new ByteWriter(96 + announcements.length);
        out.unsigned(run).signed(membersVersion).signed(sent).signed(wallOffset);
        out.unsigned(agreedOffset.isPresent() ? 1 : 0);
        agreedOffset.ifPresent(out::signed);
        out.unsigned(hasMajority ? 1 : 0).unsigned(asks ? 1 : 0);
        out.unsigned(echo.run()).signed(echo.sent()).signed(echo.received());
        return out.block(announcements).toArray();
    }
}
