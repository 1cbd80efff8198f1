package io.tailwatch.faults.inject;

import io.tailwatch.faults.history.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The faults that leave a server running, but slow or with a wrong idea of the time. */
record Slowdowns(Testbed bed, Operator operator, Consumer<Event> history) {
    private static final Duration HOLD = Duration.ofSeconds(12);

    /** What a write with its sync takes on a disk of 20 operations a second. */
    private static final Duration SLOW_SYNC = Duration.ofMillis(450);

    private static final Duration FLAP = Duration.ofSeconds(2);
    private static final Duration SUSPENSION = Duration.ofSeconds(3);
    private static final Duration LEAP = Duration.ofMillis(900);
    private static final int BUSY_PROCESSES = 12;

    void slowDisks(List<Integer> servers, int witness) throws IOException, InterruptedException {
        for (int server : servers) {
            bed.harm().slowSyncs(server, SLOW_SYNC);
        }
        holdAndRequireReport(servers, witness);
        for (int server : servers) {
            bed.harm().slowSyncs(server, Duration.ZERO);
        }
    }

    void hangDisk(int server, int witness) throws IOException, InterruptedException {
        bed.harm().hangDisk(server, true);
        holdAndRequireReport(List.of(server), witness);
        bed.harm().hangDisk(server, false);
    }

    void flapDisk(int server) throws IOException, InterruptedException {
        for (int turn = 0; turn < 12; turn++) {
            bed.harm().slowSyncs(server, turn % 2 == 0 ? SLOW_SYNC : Duration.ZERO);
            Thread.sleep(FLAP);
        }
    }

    /** The cap is about half of what the default load sends through a server that leads a shard. */
    void slowLink(int server) throws IOException, InterruptedException {
        long fromMs = System.currentTimeMillis();
        bed.sandbox().cap(bed.server(server).member().host(), "1mbit");
        Thread.sleep(HOLD);
        bed.sandbox().uncap();
        history.accept(new Event.Outage(List.of(server), fromMs, System.currentTimeMillis()));
    }

    /** The server gets one core, and shares it with processes that never rest. */
    void slowCores(int server) throws IOException, InterruptedException {
        String pid = Long.toString(bed.server(server).process().pid());
        String all = Tools.run("taskset", "-cp", pid).replaceFirst(".*: ", "").strip();
        String one = all.replaceFirst(".*\\D", "");
        List<Process> busy = new ArrayList<>();
        try {
            for (int i = 0; i < BUSY_PROCESSES; i++) {
                busy.add(new ProcessBuilder("timeout", "60", "taskset", "-c", one, "sh", "-c", "while :; do :; done")
                        .start());
            }
            pin(pid, one);
            Thread.sleep(HOLD);
            pin(pid, all);
        } finally {
            busy.forEach(Process::destroy);
        }
    }

    /** A thread that ends meanwhile fails the command, and the threads after it stay where they were. */
    private static void pin(String pid, String cores) throws IOException, InterruptedException {
        Tools.run("sh", "-c", "for try in 1 2 3 4 5; do taskset -acp $0 $1 && exit; done; false", cores, pid);
    }

    /** The monotonic clock stands still while the process does, as in a machine that sleeps. */
    void suspend(int server) throws IOException, InterruptedException {
        bed.pause(server);
        Thread.sleep(SUSPENSION);
        bed.harm().shiftMonotonicClock(server, SUSPENSION.negated());
        bed.resume(server);
        Thread.sleep(HOLD);
    }

    /** Both clocks leap ahead, and the wall clock is set right later. */
    void leap(int server) throws IOException, InterruptedException {
        bed.harm().shiftMonotonicClock(server, LEAP);
        bed.harm().setWallClockError(server, LEAP);
        Thread.sleep(HOLD);
        bed.harm().setWallClockError(server, Duration.ZERO);
    }

    /** Its replicas take many seconds to open, while their leaders call them. */
    void startSlowly(int server) throws IOException, InterruptedException {
        bed.kill(List.of(server));
        bed.harm().slowSyncs(server, Duration.ofSeconds(2));
        bed.start(server);
        Thread.sleep(HOLD.multipliedBy(3));
        bed.harm().slowSyncs(server, Duration.ZERO);
    }

    private void holdAndRequireReport(List<Integer> servers, int witness) throws InterruptedException {
        Thread.sleep(HOLD);
        for (int server : servers) {
            if (!operator.reports(witness, "server " + server + " has a far slower disk")) {
                history.accept(
                        new Event.Trouble(System.currentTimeMillis(), "no problem names the disk of server " + server));
            }
        }
    }
}
