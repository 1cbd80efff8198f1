package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ProgressBar;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "retire-server",
        description = "Moves a server's work and replicas to the others, and waits until it can be switched off.",
        footer = "  tailwatch retire-server --cluster marrow --id 2")
final class RetireServerCommand implements Callable<Integer> {
    @Mixin
    private FolderOption cluster;

    @Option(
            names = "--id",
            paramLabel = "N",
            required = true,
            description = "The server to retire. Its id is never used again.")
    private int id;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterFolder folder = cluster.folder();
        List<Member> others =
                folder.members().stream().filter(member -> member.id() != id).toList();
        if (folder.everyMember().stream().noneMatch(member -> member.id() == id)) {
            throw new BadInputException(folder.path() + " lists no server " + id);
        }
        if (others.isEmpty()) {
            throw new BadInputException("server " + id + " is the last one");
        }
        ClientOptions options = cluster.clientOptions()
                .withServers(others.stream().map(folder::url).toList());
        try (TailwatchClient client = new TailwatchClient(options)) {
            cluster.requireOwnStatus(client);
            if (beginRetiring(client)) {
                ProgressBar.note(
                        "Waiting for server " + id + " to hand over. It is safe to interrupt this and run it again.");
                ClusterWatch.await(client, others.stream().map(folder::url).toList(), this::hasLeft);
            }
        }
        folder.retire(id);
        System.out.println("Server " + id + " has left the cluster, and can be switched off.");
        return 0;
    }

    /** False if the cluster never had the server: releases up to 0.3.0 wrote its file before they asked. */
    private boolean beginRetiring(TailwatchClient client) throws InterruptedException {
        try {
            client.retireMember(id);
            return true;
        } catch (ClientException refused) {
            if (refused.status() == HttpURLConnection.HTTP_NOT_FOUND) {
                return false;
            }
            throw refused;
        }
    }

    /** That a server does not list it says nothing, since that one may never have heard of it. */
    private boolean hasLeft(JsonNode status) {
        return Roster.hasRetired(status, id);
    }
}
