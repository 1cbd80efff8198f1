package io.tailwatch.tools;

import io.tailwatch.model.BadInputException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback ports for servers. */
public final class Ports {
    /**
     * Linux gives ports from 32768 to outgoing connections, and other systems from 49152. One of those could take the
     * port of a server while it is down.
     */
    private static final int END = 30_000;

    private static final int START = 10_000;
    private static final int MAX_TRIES = 1000;

    private Ports() {}

    /** The first of {@code count} free ports in a row, none of them from {@code avoidFrom} to {@code avoidTo}. */
    public static int freeRun(int count, int avoidFrom, int avoidTo) {
        for (int tries = 0; tries < MAX_TRIES; tries++) {
            int first = ThreadLocalRandom.current().nextInt(START, END - count);
            boolean apart = first + count <= avoidFrom || first > avoidTo;
            if (apart && IntStream.range(first, first + count).allMatch(Ports::isFree)) {
                return first;
            }
        }
        throw new BadInputException("found no %d free ports in a row from %d to %d".formatted(count, START, END));
    }

    public static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
