package io.tailwatch.tools.standby;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.LogReader;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.model.wire.Switch.Stage;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Repeats an order until the cluster has carried it out. The clusters keep all the state, so it may be killed at any time. */
public final class Switching {
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final Duration NOTE_EVERY = Duration.ofSeconds(15);

    /** Longer than a restart, or the renewal of a shard. */
    private static final Duration GIVE_UP_AFTER = Duration.ofSeconds(60);

    private final String cluster;
    private final ClientOptions options;
    private final Consumer<String> notes;

    public Switching(String cluster, ClientOptions options, Consumer<String> notes) {
        this.cluster = cluster;
        this.options = options.withGiveUpAfter(GIVE_UP_AFTER);
        this.notes = notes;
    }

    /** Returns once the cluster owns the current tick. */
    public Switch.Report takeOver(boolean dropOffMap) throws IOException, InterruptedException {
        return repeat(new Switch.Order(cluster, false, false, dropOffMap), report -> report.stage() == Stage.DONE);
    }

    /** Returns once the cluster copies ticks, or has taken over. */
    public Switch.Report follow(boolean dropOffMap) throws IOException, InterruptedException {
        return repeat(
                new Switch.Order(cluster, true, false, dropOffMap),
                report -> report.stage() != Stage.STARTING && report.stage() != Stage.STUCK);
    }

    /** The same, but it does not wait for a predecessor that is gone: that is when a standby is needed. */
    void startFollowing() throws IOException, InterruptedException {
        Switch.Report last =
                repeat(new Switch.Order(cluster, true, false, false), report -> report.stage() != Stage.STARTING);
        if (last.stage() == Stage.STUCK) {
            notes.accept("Warning: " + last.detail());
        }
    }

    /** Returns once the cluster no longer depends on a standby. */
    public Switch.Report release() throws IOException, InterruptedException {
        try (var client = new TailwatchClient(options)) {
            // Release 0.5.0 would overlook the order's field, and carry out the rest.
            if (!client.request("GET", "/v1/status", null).path("tenure").has("forcible")) {
                throw new BadInputException("this cluster runs a release before 0.6.0, which has no such order");
            }
        }
        return repeat(new Switch.Order(cluster, true, true, false), report -> report.stage() == Stage.RELEASED);
    }

    private Switch.Report repeat(Switch.Order order, Predicate<Switch.Report> isLast)
            throws IOException, InterruptedException {
        Switch.Report noted = new Switch.Report(Stage.STARTING, null, "");
        long notedNanos = System.nanoTime();
        long movingNanos = notedNanos;
        try (LogReader log = new LogReader(options)) {
            while (true) {
                Switch.Report report = log.order(order);
                if (isLast.test(report)) {
                    return report;
                }
                long now = System.nanoTime();
                movingNanos = report.stage() == Stage.STUCK ? movingNanos : now;
                if (now - movingNanos > GIVE_UP_AFTER.toNanos()) {
                    throw new IOException(
                            report.detail()
                                    + ". Repeat this when both clusters run, or restore a backup if the other is gone for good");
                }
                if (now - notedNanos > NOTE_EVERY.toNanos() || isNews(report, noted)) {
                    notes.accept("Waiting: " + report.detail() + ".");
                    noted = report;
                    notedNanos = now;
                }
                Thread.sleep(PAUSE);
            }
        } catch (ClientException e) {
            throw e.status() == 400 ? new BadInputException(String.valueOf(e.getMessage()), e) : e;
        }
    }

    private static boolean isNews(Switch.Report report, Switch.Report noted) {
        Long tick = report.tick();
        return noted.stage() == Stage.STARTING
                ? report.stage() != Stage.STARTING
                : tick != null
                        && (!tick.equals(noted.tick())
                                || (report.stage() == Stage.STUCK && noted.stage() != Stage.STUCK));
    }
}
