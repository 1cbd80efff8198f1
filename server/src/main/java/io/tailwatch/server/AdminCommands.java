package io.tailwatch.server;

import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Command;
import io.tailwatch.control.Control;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.steering.LongOperations;
import io.tailwatch.gateway.http.request.Admin;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.server.memory.MemoryAccount;
import io.tailwatch.server.standby.Follower;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Checks an operator's commands, and proposes them. */
record AdminCommands(
        ClusterConfig config,
        HostedGroups groups,
        Control control,
        LongOperations operations,
        MemoryAccount memory,
        Follower follower)
        implements Admin {
    @Override
    public boolean agreeToFound(Instant at) {
        return groups.agreeToFound(at);
    }

    @Override
    public CompletableFuture<Void> addMember(Member member) {
        refuse(state().membership().objectionToAdding(member));
        return control.submit(new Command.AddMember(member.withJoining(true)));
    }

    @Override
    public CompletableFuture<Void> retireMember(int id) {
        return control.submit(new Command.RetireMember(id, config.shardReplicas()));
    }

    @Override
    public CompletableFuture<Void> setZones(Map<Integer, String> zones) {
        return control.submit(new Command.SetZones(zones));
    }

    @Override
    public CompletableFuture<Void> setReplicas(int count) {
        ClusterState state = state();
        refuse(state.membership().objectionToReplicas(count));
        if (count > state.membership().list().shardReplicas(config)) {
            refuse(operations.objectionToMoreReplicas(state, count, memory::objectionToReplicas));
            operations.absenceAgainstMoreReplicas(state, count).ifPresent(cause -> {
                throw new ChangeException(ChangeException.Kind.UNAVAILABLE, cause);
            });
        }
        return control.submit(new Command.SetReplicas(count));
    }

    @Override
    public CompletableFuture<Switch.Report> advance(Switch.Order order) {
        return follower.switchover().advance(order);
    }

    @Override
    public CompletableFuture<Long> answer(Switch.Claim claim) {
        return follower.switchover().answer(claim);
    }

    private static void refuse(Optional<String> objection) {
        objection.ifPresent(cause -> {
            throw new BadInputException(cause);
        });
    }

    private ClusterState state() {
        return control.view().clusterState();
    }
}
