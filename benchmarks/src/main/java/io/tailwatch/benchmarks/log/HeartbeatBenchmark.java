package io.tailwatch.benchmarks.log;

import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Topic;
import io.tailwatch.transport.links.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Idle heartbeats: their CPU, false alarms, the clocks' error, and how soon a paused or closed server is seen to be down. */
@Command(name = "heartbeats", mixinStandardHelpOptions = true)
public final class HeartbeatBenchmark implements Callable<Integer> {
    private static final int PAUSES = 8;

    @Mixin
    Loopback loopback;

    @Option(names = "--seconds")
    int seconds = 10;

    public static void main(String[] args) {
        System.exit(new CommandLine(new HeartbeatBenchmark()).execute(args));
    }

    @Override
    public Integer call() throws InterruptedException {
        List<Network> networks = loopback.start(loopback.config(1));
        List<Liveness> views = networks.stream().map(Network::liveness).toList();
        Thread.sleep(Duration.ofSeconds(seconds));
        var times = new ThreadTimes();
        long alarms = 0;
        long worstError = 0;
        for (int sample = 0; sample < 50 * seconds; sample++) {
            for (Liveness view : views) {
                alarms += IntStream.range(0, views.size())
                        .filter(id -> !view.isUp(id))
                        .count();
                long before = System.currentTimeMillis();
                long time = view.nowMillis();
                worstError = Math.max(worstError, Math.max(before - time, time - System.currentTimeMillis()));
            }
            Thread.sleep(20);
        }
        times.print();
        System.out.printf("false alarms: %d; worst clock error: %d ms%n", alarms, worstError);

        for (int round = 0; round < PAUSES; round++) {
            timePause(networks, round % networks.size());
        }

        long closedAt = System.nanoTime();
        networks.getFirst().close();
        while (views.stream().anyMatch(view -> view.isUp(0))) {
            Thread.sleep(1);
        }
        System.out.printf("all saw a closed server down after %d ms%n", (System.nanoTime() - closedAt) / 1_000_000);
        return 0;
    }

    /** A handler runs on the network thread, so one that waits silences its server. */
    private static void timePause(List<Network> networks, int server) throws InterruptedException {
        var paused = new CompletableFuture<Long>();
        var woken = new CompletableFuture<byte[]>();
        networks.get(server).serve(Topic.SERVER_STATUS, (_, _) -> {
            paused.complete(System.nanoTime());
            return CompletableFuture.completedFuture(woken.join());
        });
        var _ = networks.get((server + 1) % networks.size())
                .call(server, Topic.SERVER_STATUS, new byte[0], Duration.ofSeconds(5));
        long pausedAt = paused.join();
        List<Liveness> others = IntStream.range(0, networks.size())
                .filter(id -> id != server)
                .mapToObj(id -> networks.get(id).liveness())
                .toList();
        var millis = new ArrayList<Long>();
        for (int convinced : new int[] {1, others.size() / 2, others.size()}) {
            while (others.stream().filter(view -> !view.isUp(server)).count() < convinced) {
                Thread.sleep(1);
            }
            millis.add((System.nanoTime() - pausedAt) / 1_000_000);
        }
        woken.complete(new byte[0]);
        System.out.printf("the first, half and all saw a paused server down after %s ms%n", millis);
        Thread.sleep(Duration.ofSeconds(2));
    }
}
