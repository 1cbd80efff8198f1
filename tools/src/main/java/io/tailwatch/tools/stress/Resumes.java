package io.tailwatch.tools.stress;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.simulator.Traffic;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;

/** Starts queries on bench's vehicles, lets them run unread, and then opens a JSON stream for each, all at once. */
public record Resumes(int count, int ticksBack) {
    public void run(Caller caller, TailwatchClient client, Schedule schedule, Duration duration)
            throws InterruptedException {
        long firstId = new SplittableRandom().nextLong(Long.MAX_VALUE - count);
        long untilTick = schedule.tickAt(System.currentTimeMillis() + duration.toMillis()) + ticksBack;
        List<StandingQuery> queries = new ArrayList<>();
        for (int from = 0; from < count; from += Query.MAX_PER_REQUEST) {
            queries.addAll(client.addQueries(LongStream.range(from, Math.min(count, from + Query.MAX_PER_REQUEST))
                    .mapToObj(i -> new Query(
                            firstId + i, Traffic.sparse(i), 10, "stress-resume", List.of(), Query.AT_ONCE, untilTick))
                    .toList()));
        }
        long fromTick = queries.getLast().firstTick();
        Thread.sleep(Math.max(0, (fromTick + ticksBack) * schedule.tickMillis() - System.currentTimeMillis()));
        long startNanos = System.nanoTime();
        try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
            queries.forEach(query -> readers.execute(() -> read(caller, schedule, query, fromTick, startNanos)));
        }
    }

    private static void read(Caller caller, Schedule schedule, StandingQuery query, long fromTick, long startNanos) {
        long tick = fromTick;
        boolean live = false;
        try (Socket socket = caller.connect("/v1/queries/" + query.query().id() + "/results?from=" + fromTick)) {
            BufferedReader lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
            caller.time("opened: " + lines.readLine(), startNanos);
            long oldestPromised = schedule.tickAt(System.currentTimeMillis()) - Schedule.RESUMABLE_TICKS;
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (line.startsWith("id: ") && Long.parseLong(line.substring("id: ".length())) != tick++) {
                    caller.count("events out of order", 1);
                } else if (line.startsWith("data: ") && tick > oldestPromised) {
                    String head = line.substring(0, line.indexOf("\"matches\""));
                    String status =
                            head.contains("incomplete") ? "incomplete" : head.contains("late") ? "late" : "on time";
                    caller.count((live ? "results after that, " : "results until then, ") + status, 1);
                    if (!live && status.equals("on time")) {
                        caller.time("caught up", startNanos);
                        live = true;
                    }
                }
            }
        } catch (IOException e) {
            caller.count("streams broken: " + e.getMessage(), 1);
        }
        caller.count("results never read", query.lastTick() + 1 - tick);
    }
}
