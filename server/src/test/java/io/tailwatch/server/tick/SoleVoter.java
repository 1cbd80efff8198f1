package io.tailwatch.server.tick;

import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.consensus.Machine;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A control group whose one voter is server 0, and which commits at once. */
public final class SoleVoter implements HostedGroups {
    public boolean leads = true;
    private @Nullable Machine machine;
    private long index;

    @Override
    public void start(IntFunction<Machine> newMachine) {
        machine = newMachine.apply(CONTROL);
    }

    @Override
    public CompletableFuture<byte[]> propose(int group, byte[] entry) {
        return CompletableFuture.completedFuture(
                Objects.requireNonNull(machine).apply(++index, ByteBuffer.wrap(entry)));
    }

    @Override
    public boolean leads(int group) {
        return leads;
    }

    @Override
    public OptionalInt leader(int group) {
        return OptionalInt.of(0);
    }

    @Override
    public List<Integer> replicas(int group) {
        return List.of(0);
    }

    @Override
    public List<String> problems() {
        return List.of();
    }

    @Override
    public void setRetiring(Set<Integer> servers) {}

    @Override
    public void setAvoided(Set<Integer> servers) {}

    @Override
    public void setWarmingUp(Set<Integer> servers) {}

    @Override
    public boolean holdsReplicas(int server) {
        return server == 0;
    }

    @Override
    public boolean ready() {
        return true;
    }
}
