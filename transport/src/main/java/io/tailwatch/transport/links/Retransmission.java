package io.tailwatch.transport.links;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;

/**
 * How soon TCP repeats a lost packet that no other follows. By default that is 200 ms after its round trip, and every message that a tick
 * waits for ends in such a packet. See journal/three-sites.md.
 */
final class Retransmission {
    private static final int IPPROTO_TCP = 6;

    /** Since Linux 6.15. It also limits the delay of acknowledgements, so both ends must set it. */
    static final ChannelOption<Integer> LEAST_TIMEOUT = new IntegerUnixChannelOption("TCP_RTO_MIN_US", IPPROTO_TCP, 45);

    /** Two of the kernel's ticks at the slowest, which is the least that it takes. */
    static final int LEAST_TIMEOUT_MICROS = 20_000;

    private Retransmission() {}

    /** False if the system has no such setting. */
    static boolean hasten(Channel channel) {
        try {
            return channel.config().setOption(LEAST_TIMEOUT, LEAST_TIMEOUT_MICROS);
        } catch (ChannelException olderKernel) {
            return false;
        }
    }
}
