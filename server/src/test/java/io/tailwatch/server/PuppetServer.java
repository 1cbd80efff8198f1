package io.tailwatch.server;

import io.tailwatch.region.tick.Phase;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;

/** A server process that also takes a test's orders, a line each, and answers each with {@code true} or {@code false}. */
final class PuppetServer {
    private static final long POLL_NANOS = 100_000;

    private PuppetServer() {}

    /** The arguments are the configuration file, the id, the graph folder and the data folder. */
    public static void main(String[] args) throws IOException, InterruptedException {
        Server server = Server.start(new ServerOptions(
                Path.of(args[0]), Integer.parseInt(args[1]), Path.of(args[2]), Path.of(args[3]), 2, null));
        BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String order = orders.readLine(); order != null; order = orders.readLine()) {
            System.out.println(obey(server, order.split(" ", -1)));
        }
        // The test is gone.
        Runtime.getRuntime().halt(0);
    }

    private static boolean obey(Server server, String[] words) throws InterruptedException {
        long[] numbers = Arrays.stream(words).skip(1).mapToLong(Long::parseLong).toArray();
        return switch (words[0]) {
            case "rotate" ->
                ForcedMaps.rotate(server.core().control(), numbers[0]).isPresent();
            case "give" ->
                ForcedMaps.give(server.core().control(), numbers[0], (int) numbers[1], (int) numbers[2])
                        .isPresent();
            case "includes" ->
                Arrays.stream(numbers)
                        .allMatch(id -> ForcedMaps.includes(server.core().control(), (int) id));
            case "await-handoff" -> awaitHandoff(server, numbers[0], numbers[1]);
            default -> throw new IllegalArgumentException(words[0]);
        };
    }

    /** Returns as soon as this server is seen in a handoff between the two times. */
    private static boolean awaitHandoff(Server server, long fromMillis, long untilMillis) throws InterruptedException {
        Thread.sleep(Math.max(0, fromMillis - System.currentTimeMillis()));
        while (System.currentTimeMillis() < untilMillis) {
            if (server.core().ticks().livePhase() == Phase.HANDING_OVER) {
                return true;
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
        return false;
    }
}
