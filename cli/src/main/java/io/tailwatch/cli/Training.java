package io.tailwatch.cli;

import io.tailwatch.tools.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The run from which the launcher makes the ahead-of-time cache: three servers with TLS, and everyday traffic at five
 * times the usual speed. All are in this JVM, so that their counts add up, and their files go in its working folder.
 */
public final class Training {
    private static final int SERVERS = 3;

    /** What has been learnt by then is kept, however slow the machine. */
    private static final Duration LONGEST = Duration.ofSeconds(25);

    private Training() {}

    public static void main(String[] arguments) throws InterruptedException {
        Thread.ofPlatform().daemon().start(Training::play).join(LONGEST);
        // The JVM writes what it has learnt as it halts. The servers' files are of no use, so nothing is closed.
        Runtime.getRuntime().halt(0);
    }

    private static void play() {
        int port = Ports.freeRun(2 * SERVERS, 0, 0);
        run("graph generate --intersections 5000 --seed 1 --out graph");
        runApart("init --out cluster --shards 2 --tick-ms 200 --close-delay-ms 100 --hosts "
                + IntStream.range(0, SERVERS)
                        .mapToObj(id -> "127.0.0.1:" + (port + 2 * id))
                        .collect(Collectors.joining(",")));
        for (int id = 0; id < SERVERS; id++) {
            String server = "server --config cluster/config.json --graph graph --threads 1 --id %d --data data-%d"
                    .formatted(id, id);
            Thread.ofPlatform().daemon().start(() -> run(server));
        }
        run("bench --graph graph --cluster cluster --scenario everyday --vehicles 20000 --queries 500 --batch 200"
                + " --warmup 0 --ticks 30 --samples 1");
    }

    /** Every server would link the classes that make certificates, and check their signed jars to do so. */
    private static void runApart(String command) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> words =
                new ArrayList<>(List.of(java, "-cp", System.getProperty("java.class.path"), Main.class.getName()));
        words.addAll(List.of(command.split(" ")));
        try {
            new ProcessBuilder(words).inheritIO().start().onExit().join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void run(String command) {
        Main.run(command.split(" "));
    }
}
