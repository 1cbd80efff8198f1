package io.tailwatch.transport.detector;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.OptionalLong;

/**
 * A heartbeat. The next one in the other direction echoes it, which proves a round trip with half the messages. Times
 * are nanoseconds on the sender's monotonic clock.
 *
 * @param run tells one start of the sender's process from another
 * @param members the sender's list, if the receiver may lack it
 * @param wallOffset what the sender adds to its monotonic clock to get its own wall clock
 * @param agreedOffset the same for the majority's time, if it knows that
 * @param teaches whether a receiver that has no time may take that one
 * @param asks whether the sender wants an answer
 * @param hurries whether it wants that at once
 * @param echo the latest beat that the sender has had from the receiver
 * @param ages for each member in order, how long ago it was in touch; empty unless the receiver is a neighbour
 * @param newsAfter {@code news} leaves out what the sender had learnt by this count
 * @param newsCount the sender's count of announcements, if {@code news} brings the receiver up to it, or else 0
 */
@SuppressWarnings("ArrayRecordComponent")
record Beat(
        long run,
        long membersVersion,
        byte[] members,
        long sent,
        long wallOffset,
        OptionalLong agreedOffset,
        boolean teaches,
        boolean asks,
        boolean hurries,
        Echo echo,
        byte[] ages,
        long newsAfter,
        long newsCount,
        byte[] news) {

    /** {@code sent} is on the clock of the server whose beat is echoed, {@code received} on the other's. */
    record Echo(long run, long sent, long received, long newsCount) {
        /** Runs are positive. */
        static final Echo NONE = new Echo(0, 0, 0, 0);
    }

    static Beat read(byte[] bytes) {
        var in = new ByteReader(bytes);
        return new Beat(
                in.unsigned(),
                in.signed(),
                in.block(),
                in.signed(),
                in.signed(),
                in.unsigned() == 1 ? OptionalLong.of(in.signed()) : OptionalLong.empty(),
                in.unsigned() == 1,
                in.unsigned() == 1,
                in.unsigned() == 1,
                new Echo(in.unsigned(), in.signed(), in.signed(), in.unsigned()),
                in.block(),
                in.unsigned(),
                in.unsigned(),
                in.block());
    }

    byte[] write() {
        var out = new ByteWriter(96 + members.length + ages.length + news.length);
        out.unsigned(run).signed(membersVersion).block(members).signed(sent).signed(wallOffset);
        out.unsigned(agreedOffset.isPresent() ? 1 : 0);
        agreedOffset.ifPresent(out::signed);
        out.unsigned(teaches ? 1 : 0).unsigned(asks ? 1 : 0).unsigned(hurries ? 1 : 0);
        out.unsigned(echo.run()).signed(echo.sent()).signed(echo.received()).unsigned(echo.newsCount());
        return out.block(ages)
                .unsigned(newsAfter)
                .unsigned(newsCount)
                .block(news)
                .toArray();
    }
}
