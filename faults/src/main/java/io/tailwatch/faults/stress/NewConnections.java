package io.tailwatch.faults.stress;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.model.Schedule;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;

/** Sends single positions and health checks, each on a connection of its own, as devices and load balancers do. */
public record NewConnections(int rate, int edge) {
    private static final int HEALTH_CHECKS_A_SECOND = 10;
    private static final int MOST_AT_ONCE = 4000;
    private static final int TIMEOUT_MILLIS = 60_000;

    /** Far from the ids of bench's vehicles. */
    private static final long FIRST_VEHICLE = 1L << 50;

    public void run(Caller caller, Schedule schedule, Duration duration) {
        long leftOut = Pacer.run(rate, duration, MOST_AT_ONCE, i -> {
            if (i % Math.ceilDiv(rate, HEALTH_CHECKS_A_SECOND) == 0) {
                call(caller, "GET", "/healthz", "");
            }
            String body = "{\"tick\":%d,\"positions\":[{\"vehicle\":%d,\"edge\":%d,\"offset_m\":0}]}"
                    .formatted(schedule.tickAt(System.currentTimeMillis()), FIRST_VEHICLE + i % (2L * rate), edge);
            call(caller, "POST", "/v1/positions", body);
        });
        caller.count("left out, with too many under way", leftOut);
    }

    private static void call(Caller caller, String method, String path, String body) {
        long startNanos = System.nanoTime();
        try (Socket socket = caller.connect(method, path, body)) {
            socket.setSoTimeout(TIMEOUT_MILLIS);
            String reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
            String status = reply.lines().findFirst().orElse("no reply");
            caller.time(path + ": " + status + " " + reply.substring(reply.lastIndexOf('\n') + 1), startNanos);
        } catch (IOException e) {
            caller.time(path + " failed: " + e.getClass().getSimpleName(), startNanos);
        }
    }
}
