package io.tailwatch.cli;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.consensus.disk.FoundingRecord;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ProgressBar;
import io.tailwatch.transport.ClusterConfig;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "set-replicas",
        description = "Gives a running cluster's shards three or five replicas, and waits until they are in place.",
        footer = "  tailwatch set-replicas --cluster marrow --replicas 5")
final class SetReplicasCommand implements Callable<Integer> {
    @Mixin
    private FolderOption cluster;

    @Option(
            names = "--replicas",
            paramLabel = "3|5",
            required = true,
            description = "Five survive the loss of any two servers, and need five or more.")
    private int count;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterConfig.requireReplicas(count);
        ClusterFolder folder = cluster.folder();
        try (TailwatchClient client = new TailwatchClient(cluster.clientOptions())) {
            cluster.requireOwnStatus(client);
            client.setReplicas(count);
            new FoundingRecord(folder.path(), folder.config().clusterId()).write();
            ProgressBar.note(MoveWait.NOTICE);
            ClusterWatch.await(
                    client, client.servers(), new ReplicaWait(count, System::nanoTime, ProgressBar::note)::isOver);
            System.out.println("Every shard now has " + count + " replicas.");
        }
        return 0;
    }
}
