package io.tailwatch.transport.links;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.tailwatch.transport.Reachability;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a long link BBR, which lost packets do not slow, and keeps that from slowing it either. BBR sends at about the rate that it has lately seen, so after a lull it takes a trickle for
 * the link's limit, and gains only a quarter in eight round trips. It also all but stops for 200 ms in every ten seconds.
 *
 * <p>A new BBR does neither: it keeps the window, and doubles its rate with each round trip. So a connection that has sent all it had gets a new
 * one. A full link has a backlog or loses much, and is left to the old one. See journal/pacing-between-sites.md. Network thread only.
 */
final class Pacing {
    static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final Logger LOG = LoggerFactory.getLogger(Pacing.class);
    private static final AtomicBoolean WARNED = new AtomicBoolean();
    private static final int IPPROTO_TCP = 6;
    private static final int NAME_BYTES = 16;

    /** Beyond one in so many, and a few more, packets are lost because bursts overflow a queue. */
    private static final int PACKETS_A_LOSS = 50;

    private static final int CHANCE_LOSSES = 8;

    /** Offsets in Linux's {@code struct tcp_info}. */
    static final int RECOVERY_STATE = 1;

    static final int REPEATED_PACKETS = 100;
    static final int SENT_PACKETS = 136;
    static final int UNSENT_BYTES = 144;
    static final int LEAST_ROUND_TRIP_MICROS = 148;

    static final ChannelOption<ByteBuffer> INFO =
            new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, 11, LEAST_ROUND_TRIP_MICROS + Integer.BYTES);
    static final ChannelOption<ByteBuffer> ALGORITHM =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, 13, NAME_BYTES);

    private final ChannelConfig socket;
    private final LongSupplier nanos;
    private long renewedNanos;
    private int sentAtRenewal;
    private int repeatedAtRenewal;
    private boolean leftAlone;

    Pacing(ChannelConfig socket, LongSupplier nanos) {
        this.socket = socket;
        this.nanos = nanos;
        renewedNanos = nanos.getAsLong();
    }

    static ByteBuffer name(String algorithm) {
        return ByteBuffer.wrap(Arrays.copyOf(algorithm.getBytes(US_ASCII), NAME_BYTES));
    }

    void beforeWrite() {
        if (!leftAlone && nanos.getAsLong() - renewedNanos >= REVIEW_NANOS) {
            try {
                review();
            } catch (ChannelException closed) {
                leftAlone = true;
            }
        }
    }

    private void review() {
        ByteBuffer info = socket.getOption(INFO);
        if (info == null || !isLong(info.order(ByteOrder.nativeOrder()))) {
            leftAlone = true;
        } else if (hasRoom(info)) {
            sentAtRenewal = info.getInt(SENT_PACKETS);
            repeatedAtRenewal = info.getInt(REPEATED_PACKETS);
            renew();
        }
    }

    /** During a recovery the window is small, and only the old BBR knows what it was. */
    private boolean hasRoom(ByteBuffer info) {
        int sent = info.getInt(SENT_PACKETS) - sentAtRenewal;
        return info.getInt(UNSENT_BYTES) == 0
                && info.get(RECOVERY_STATE) == 0
                && info.getInt(REPEATED_PACKETS) - repeatedAtRenewal
                        <= CHANCE_LOSSES + Integer.divideUnsigned(sent, PACKETS_A_LOSS);
    }

    private static boolean isLong(ByteBuffer info) {
        return info.getInt(LEAST_ROUND_TRIP_MICROS) >= TimeUnit.MILLISECONDS.toMicros(Reachability.DISTANT_MILLIS);
    }

    /** Asking for the algorithm that it has does nothing, so Reno comes between, once BBR is known to be allowed. */
    private void renew() {
        renewedNanos = nanos.getAsLong();
        try {
            Stream.of("bbr", "reno", "bbr").forEach(algorithm -> socket.setOption(ALGORITHM, name(algorithm)));
        } catch (ChannelException refused) {
            leftAlone = true;
            if (!WARNED.getAndSet(true)) {
                LOG.warn("Links to other sites cannot use BBR, so lost packets will slow them. "
                        + "Add bbr to the sysctl net.ipv4.tcp_allowed_congestion_control");
            }
        }
    }
}
