package io.tailwatch.consensus.placement;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.consensus.KeptShards;
import io.tailwatch.consensus.Run;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who leads and holds each group, as the leaders say with their heartbeats. */
public final class LeaderDirectory {
    /**
     * A leader's word on its group.
     *
     * @param ready the voters that have caught up
     * @param joining the server catching up to become a voter, if any
     * @param copyingTo the servers that are being sent a new replica, or wait their turn for one
     * @param stalled the leader has long been unable to commit
     */
    public record Claim(
            int group,
            long term,
            int leader,
            List<Integer> voters,
            List<Integer> ready,
            List<Integer> joining,
            List<Integer> copyingTo,
            boolean stalled) {}

    private record Heard(Claim claim, boolean current) {}

    private static final Logger LOG = LoggerFactory.getLogger(LeaderDirectory.class);
    public static final String SUBJECT = "groups";
    private static final byte[] NO_CLAIMS = Json.write(List.of());

    private final Liveness liveness;
    private final Map<Integer, Heard> groups = new ConcurrentHashMap<>();
    private final Map<Integer, ByteBuffer> lastAnnounced = new HashMap<>();
    private final Set<Integer> caughtUp = ConcurrentHashMap.newKeySet();

    /** The voters of each group until its leader is heard. */
    private final Map<Integer, List<Integer>> assumed = new ConcurrentHashMap<>();

    private volatile KeptGroups kept;
    private @Nullable List<Claim> own;

    public LeaderDirectory(ClusterConfig config, Liveness liveness) {
        this.liveness = liveness;
        kept = KeptGroups.atFounding(config.shards());
        List<List<Integer>> founding = TargetPlacement.founding(config);
        kept.current().forEach(group -> assumed.put(group, founding.get(group)));
    }

    /** The listener is run when a server comes or goes, or a leader's claim changes. It must only hand work to a loop. */
    public static void onNews(Liveness liveness, Runnable listener) {
        liveness.onVerdict(listener);
        liveness.onAnnouncement(SUBJECT, listener);
    }

    public KeptGroups kept() {
        return kept;
    }

    /** See {@link HostedGroups#host}. */
    public void keep(KeptShards shards, Map<Integer, List<Run>> foundersByGroup, Run self) {
        foundersByGroup.forEach((group, founders) -> {
            assumed.putIfAbsent(group, founders.stream().map(Run::server).toList());
            if (founders.contains(self)) {
                caughtUp.add(group);
            }
        });
        kept = kept.after(shards, foundersByGroup.keySet());
        Stream.of(groups.keySet(), assumed.keySet(), caughtUp).forEach(known -> known.removeIf(kept::isForgotten));
    }

    public OptionalInt leader(int group) {
        Heard heard = groups.get(group);
        return heard != null && heard.current() && liveness.isUp(heard.claim().leader())
                ? OptionalInt.of(heard.claim().leader())
                : OptionalInt.empty();
    }

    /** This server's own replica knows better than the founders' placement, however the cluster has changed. */
    public void assumeVoters(int group, List<Integer> voters) {
        if (!groups.containsKey(group)) {
            assumed.put(group, voters);
        }
    }

    public long term(int group) {
        Heard heard = groups.get(group);
        return heard == null ? 0 : heard.claim().term();
    }

    public List<Integer> replicas(int group) {
        Heard heard = groups.get(group);
        return heard == null
                ? assumed.getOrDefault(group, List.of())
                : heard.claim().ready();
    }

    public boolean hasQuorum(int group) {
        return hasQuorum(group, server -> liveness.serves(server) || liveness.standsAside(server));
    }

    /**
     * A leader that stands aside would hold the group while taking no entries. So one leads only if the voters that serve are too few,
     * to pass them the longest log. It asks others that stand aside for their votes only if it cannot win without.
     */
    public boolean allowsFromAside(boolean isAppend, int group, int to) {
        return !hasQuorum(group, liveness::serves)
                && (isAppend
                        || liveness.serves(to)
                        || !hasQuorum(group, voter -> voter == to || liveness.serves(voter)));
    }

    private boolean hasQuorum(int group, Predicate<Integer> counts) {
        return voters(group).stream().filter(counts).count() >= majority(group);
    }

    public int majority(int group) {
        return voters(group).size() / 2 + 1;
    }

    public List<Integer> voters(int group) {
        Heard heard = groups.get(group);
        return heard == null
                ? assumed.getOrDefault(group, List.of())
                : heard.claim().voters();
    }

    /** See {@link HostedGroups#ready}. A leader's claim may be about the process before this one, so it is not enough. */
    public boolean isReady(int self, TargetPlacement placement, IntPredicate isVouchedFor) {
        return awaited(self, placement, isVouchedFor).isEmpty();
    }

    /** The groups that keep the server from being {@link #isReady ready}. */
    public List<Integer> awaited(int self, TargetPlacement placement, IntPredicate isVouchedFor) {
        // A replica that comes here later catches up before it votes, unless it takes a free voter slot.
        Predicate<Integer> hasVoterSlot = group -> voters(group).contains(self)
                || (placement.hasFreeVoterSlot(group, voters(group))
                        && placement.of(group).contains(self));
        List<Integer> current = kept.current();
        for (int group : current) {
            boolean keepsUp = replicas(group).contains(self) && isVouchedFor.test(group);
            if (leader(group).isPresent() && (keepsUp || !hasVoterSlot.test(group))) {
                caughtUp.add(group);
            }
        }
        // A server can do without a shard that is down, but not without the control group.
        Predicate<Integer> counts =
                group -> hasQuorum(group, this::mayVote) || (group == Groups.CONTROL && !isVouchedFor.test(group));
        return current.stream()
                .filter(group -> !caughtUp.contains(group) && hasVoterSlot.test(group) && counts.test(group))
                .toList();
    }

    /** A server that has just started suspects all that it has yet to meet. */
    private boolean mayVote(int server) {
        return liveness.verdict(server) != Liveness.Verdict.LOST
                || liveness.serves(server)
                || liveness.standsAside(server);
    }

    /** See {@link HostedGroups#absentFrom}. */
    public List<Integer> absentFrom(int group, List<Integer> wanted) {
        List<Integer> ready = replicas(group).stream().filter(liveness::isUp).toList();
        return ready.size() >= wanted.size()
                ? List.of()
                : Stream.concat(voters(group).stream(), wanted.stream())
                        .filter(server -> !ready.contains(server))
                        .distinct()
                        .sorted()
                        .toList();
    }

    public boolean isJoining(int group, int server) {
        Heard heard = groups.get(group);
        return heard != null && heard.claim().joining().contains(server);
    }

    public boolean isStalled(int group) {
        Heard heard = groups.get(group);
        return heard != null && heard.claim().stalled() && leader(group).isPresent();
    }

    public long shardsLedBy(int server) {
        return kept.current().stream()
                .filter(group -> group != Groups.CONTROL && leader(group).equals(OptionalInt.of(server)))
                .count();
    }

    /** Those of the leaders that are up. */
    public List<Claim> claims() {
        return groups.values().stream()
                .map(Heard::claim)
                .filter(claim -> leader(claim.group()).isPresent())
                .toList();
    }

    /** See {@link HostedGroups#holdsReplicas}. */
    public boolean needs(int server, TargetPlacement placement) {
        return (placement.isGivenUp(server) ? kept.current() : kept.all())
                .stream().anyMatch(group -> involves(group, server));
    }

    /** Whether the server is a voter or about to be one. True also while the group has not been heard from. */
    public boolean involves(int group, int server) {
        Heard heard = groups.get(group);
        return heard == null || heard.claim().voters().contains(server) || isJoining(group, server);
    }

    /** Announces this server's claims and takes in the others'. */
    public void refresh(List<Claim> claims) {
        if (!claims.equals(own)) {
            logNew(claims);
            own = claims;
            liveness.announce(SUBJECT, Json.write(claims));
        }
        // A claim that was passed over may be the true one, and its leader has no reason to announce it again.
        if (groups.keySet().stream().anyMatch(group -> leader(group).isEmpty())) {
            lastAnnounced.clear();
        }
        for (Member member : liveness.members()) {
            int server = member.id();
            // A process that has just started leads nothing, whatever the one before it claimed.
            byte[] bytes = liveness.announced(server, SUBJECT).orElse(NO_CLAIMS);
            ByteBuffer announced = ByteBuffer.wrap(bytes);
            if (!announced.equals(lastAnnounced.put(server, announced))) {
                take(server, Json.read(bytes, Claim[].class));
            }
        }
    }

    private void logNew(List<Claim> claims) {
        claims.stream()
                .filter(claim -> claim.term() > term(claim.group()) && !kept.isForgotten(claim.group()))
                .forEach(claim -> LOG.info("This server leads {}", Groups.name(claim.group())));
    }

    private void take(int server, Claim[] claims) {
        Set<Integer> claimed = new HashSet<>();
        for (Claim claim : claims) {
            if (kept.isForgotten(claim.group())) {
                continue;
            }
            claimed.add(claim.group());
            if (claim.term() > term(claim.group())) {
                LOG.debug("Server {} leads {} in term {}", server, Groups.name(claim.group()), claim.term());
            }
            // A leader that is being deposed can name its successor's term for a moment.
            if (claim.term() > term(claim.group())
                    || (claim.term() == term(claim.group())
                            && leader(claim.group()).orElse(server) == server)) {
                groups.put(claim.group(), new Heard(claim, true));
            }
        }
        groups.replaceAll((group, heard) ->
                heard.claim().leader() == server && !claimed.contains(group) ? new Heard(heard.claim(), false) : heard);
    }
}
