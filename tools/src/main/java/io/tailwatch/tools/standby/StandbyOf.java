package io.tailwatch.tools.standby;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.LogReader;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.control.QueryFile;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Schedule;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.Predecessor;
import io.tailwatch.tools.ProgressBar;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Origin;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CancellationException;

/** A running cluster as what another is to follow. */
public final class StandbyOf implements Predecessor {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final ClusterFolder old;
    private final ClusterConfig config;
    private final ClientOptions options;

    public StandbyOf(ClusterFolder old, ClientOptions options) throws IOException {
        this.old = old;
        this.options = options;
        config = old.config();
    }

    @Override
    public Origin origin() {
        return new Origin(
                config.lineage(),
                config.clusterId(),
                options.servers().stream().map(URI::toString).toList());
    }

    /** The folder knows only the shards and replicas of the founding, so the cluster is asked. */
    @Override
    public QueryFile.Settings settings(ClusterSettings named) {
        QueryFile.Settings founding = QueryFile.Settings.of(config);
        try (TailwatchClient client = new TailwatchClient(options.withGiveUpAfter(PATIENCE))) {
            JsonNode status = client.status();
            return founding.withShards(status.required("shards").size())
                    .withReplicas(status.path("replicas").asInt(config.shardReplicas()));
        } catch (ClientException e) {
            // Too few shards cost only speed, but too few replicas would weaken a promise.
            if (named.replicas() == null && options.servers().size() >= ClusterConfig.MOST_REPLICAS) {
                throw new BadInputException(
                        "%s does not say how many replicas it has now. Repeat this when it answers, or give --replicas: %s"
                                .formatted(old.path(), e.getMessage()));
            }
            return founding;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("interrupted");
        }
    }

    @Override
    public void prepare(ClusterFolder folder, ClusterConfig successor) throws IOException {
        Schedule theirs = config.schedule();
        if (theirs.manual() || successor.schedule().manual()) {
            throw new BadInputException(
                    "a standby and the cluster that it follows need the wall clock: use backup and --restore");
        }
        if (theirs.tickMillis() != successor.schedule().tickMillis()) {
            throw new BadInputException(
                    "a standby needs the ticks of %s, which are %d ms: use backup and --restore for others"
                            .formatted(old.path(), theirs.tickMillis()));
        }
        try (LogReader log = new LogReader(options.withGiveUpAfter(PATIENCE))) {
            if (log.describe(config.clusterId()).tenure().firstTick() == null) {
                throw new BadInputException(
                        old.path() + " is itself a standby, or is being restored, and feeds no other:"
                                + " name the owner's folder, or repeat this once it has taken over");
            }
        } catch (ClientException e) {
            if (e.status() == 404) {
                throw new BadInputException(
                        old.path() + " runs a release that cannot be followed: upgrade it in place first");
            }
            ProgressBar.note("Warning: %s does not answer, so the standby will wait for it: %s"
                    .formatted(old.path(), e.getMessage()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted", e);
        }
    }

    /** Any cluster of the line may have handed over to that one. Only its running servers know. */
    @Override
    public void requireSucceededBy(ClusterFolder folder) throws IOException {
        ClusterConfig other = folder.config();
        if (!other.lineage().equals(config.lineage()) || other.clusterId().equals(config.clusterId())) {
            throw new BadInputException(
                    "%s holds a cluster that cannot follow %s: name a new folder".formatted(folder.path(), old.path()));
        }
    }

    @Override
    public void started(ClusterFolder folder, ClientOptions successor) throws IOException, InterruptedException {
        new Switching(folder.config().clusterId(), successor, ProgressBar::note).startFollowing();
    }
}
