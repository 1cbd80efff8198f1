package io.tailwatch.gateway.http.access;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiPredicate;

/** The audit lines of answered requests that wait for room on the disk. A writer's newest are dropped past its share. One thread's. */
final class HeldLines {
    static final int MOST_BYTES = 1 << 20;

    private static final class Share {
        final Queue<byte[]> lines = new ArrayDeque<>();
        long bytes;
    }

    private final Map<String, Share> byWriter = new HashMap<>();

    /** False if it is dropped. */
    boolean add(String writer, byte[] line) {
        Share share = byWriter.computeIfAbsent(writer, _ -> new Share());
        if (share.bytes + line.length > MOST_BYTES) {
            return false;
        }
        share.lines.add(line);
        share.bytes += line.length;
        return true;
    }

    /** Gives up each writer's lines in order, until one is not taken. */
    void offerTo(BiPredicate<String, byte[]> taker) {
        byWriter.forEach((writer, share) -> {
            while (!share.lines.isEmpty() && taker.test(writer, share.lines.element())) {
                share.bytes -= share.lines.remove().length;
            }
        });
    }
}
