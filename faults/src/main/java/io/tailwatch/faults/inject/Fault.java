package io.tailwatch.faults.inject;

import io.tailwatch.model.BadInputException;
import io.tailwatch.transport.ClusterConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One step of a plan, typed as {@code kind} or {@code kind:target}. */
public record Fault(Kind kind, Target target) {
    /** What is done. docs/testing.md lists them. */
    public enum Kind {
        NONE,
        KILL,
        RESTART,
        PAUSE_300MS,
        PAUSE_5S,
        PAUSE_90S,
        STOP,
        SLOW_START,
        SLOW_DISK,
        HUNG_DISK,
        FLAPPING_DISK,
        TWO_SLOW_DISKS,
        SLOW_LINK,
        SLOW_CORES,
        SUSPEND,
        CLOCK_LEAP,
        ZONE_CUT,
        ZONE_DOWN,
        ZONES_APART,
        EMPTY_DISK,
        OLD_DISK,
        ROLLED_BACK_DISK,
        DAMAGED_DISK,
        FULL_DISK,
        CLOCK_AHEAD,
        CLOCK_BEHIND,
        ISOLATE,
        MUTE,
        DEAF,
        CUT_LINK,
        TWO_DOWN,
        MAJORITY_DOWN,
        ALL_DOWN,
        LONG_OUTAGE,
        ROLLING_RESTART,
        FORGETFUL_MAJORITY,
        ROLLED_BACK_MAJORITY,
        ALL_DOWN_ONE_LATE,
        TWO_LOST,
        LOST_THEN_RESTART,
        LOST_THEN_LATE_RESTART,
        OLD_GENERATION,
        CUT_REPLICAS,
        EVEN_SPLIT,
        CUT_VOTERS,
        ADD_SERVER,
        RETIRE_SERVER,
        TWO_LOST_APART,
        PAUSE_THEN_LOST,
        POWER_CUT_ONE_LOST,
        FIVE_REPLICAS,
        THREE_REPLICAS;

        public boolean needsSandbox() {
            return switch (this) {
                case FULL_DISK,
                        SLOW_LINK,
                        ZONE_CUT,
                        ZONE_DOWN,
                        ZONES_APART,
                        ROLLED_BACK_MAJORITY,
                        ISOLATE,
                        MUTE,
                        DEAF,
                        CUT_LINK,
                        CUT_REPLICAS,
                        EVEN_SPLIT,
                        CUT_VOTERS -> true;
                default -> false;
            };
        }

        boolean needsHarm() {
            return Set.of(SLOW_START, SLOW_DISK, HUNG_DISK, FLAPPING_DISK, TWO_SLOW_DISKS, SUSPEND, CLOCK_LEAP)
                    .contains(this);
        }

        boolean needsZones() {
            return this == ZONE_CUT || this == ZONE_DOWN || this == ZONES_APART;
        }

        /** Whether it keeps a shard without a leader for long enough to excuse a new generation. */
        boolean mayRenew(int replicas) {
            return replicas == ClusterConfig.USUAL_REPLICAS
                    && Set.of(ALL_DOWN_ONE_LATE, TWO_LOST, LOST_THEN_RESTART, OLD_GENERATION)
                            .contains(this);
        }

        /** The most ticks that it may cost any one query, from its start to the next fault. Null for no limit. */
        @Nullable
        Integer mostStaleTicks() {
            return switch (this) {
                case STOP, ROLLING_RESTART, FIVE_REPLICAS, THREE_REPLICAS -> 0;
                case SLOW_DISK, HUNG_DISK, FLAPPING_DISK, SLOW_CORES -> 1;
                case SLOW_LINK, ZONE_CUT, ZONE_DOWN -> 2;
                case TWO_LOST_APART, PAUSE_THEN_LOST -> 4;
                // One zone stands aside after about 3 s, and is then lost like any other.
                case ZONES_APART -> 5;
                default -> null;
            };
        }

        boolean suits(int servers, int replicas) {
            boolean hasFive = replicas == ClusterConfig.MOST_REPLICAS;
            return switch (this) {
                case TWO_LOST_APART, PAUSE_THEN_LOST, POWER_CUT_ONE_LOST -> hasFive;
                // These take away two replicas as a majority.
                case FORGETFUL_MAJORITY, ROLLED_BACK_MAJORITY -> !hasFive;
                case OLD_GENERATION -> !hasFive && servers >= 5;
                case CUT_REPLICAS,
                        TWO_SLOW_DISKS,
                        ZONE_CUT,
                        ZONE_DOWN,
                        ZONES_APART,
                        TWO_LOST,
                        LOST_THEN_RESTART,
                        FIVE_REPLICAS -> servers >= 5;
                case EVEN_SPLIT -> servers % 2 == 0;
                case CUT_VOTERS -> servers >= 7;
                case RETIRE_SERVER -> servers > replicas;
                default -> true;
            };
        }
    }

    /** The server that is hit, or hit first. */
    public enum Target {
        ANY,
        CONTROL,
        SHARD,
        GATEWAY
    }

    private static final int PLENTY_OF_SERVERS = 8;

    private static final List<Kind> AIMED = List.of(
            Kind.KILL,
            Kind.RESTART,
            Kind.PAUSE_300MS,
            Kind.PAUSE_5S,
            Kind.PAUSE_90S,
            Kind.EMPTY_DISK,
            Kind.OLD_DISK,
            Kind.DAMAGED_DISK);

    private static final Set<Kind> OF_REPLICAS = Set.of(Kind.FIVE_REPLICAS, Kind.THREE_REPLICAS);

    /** The first three are no faults, and drawing the later ones too would change every recorded seed's plan. */
    private static final Set<Kind> NEVER_DRAWN = Set.of(
            Kind.NONE,
            Kind.ADD_SERVER,
            Kind.RETIRE_SERVER,
            Kind.ZONES_APART,
            Kind.TWO_LOST,
            Kind.LOST_THEN_RESTART,
            Kind.LOST_THEN_LATE_RESTART,
            Kind.OLD_GENERATION);

    /** Every kind that needs no zones and keeps the replicas, and the basic ones at every role. It starts with five servers and grows to seven. */
    public static List<Fault> all(int replicas) {
        List<Fault> plan = new ArrayList<>();
        for (Kind kind : Kind.values()) {
            if (OF_REPLICAS.contains(kind) || !kind.suits(PLENTY_OF_SERVERS, replicas)) {
                continue;
            }
            if (kind == Kind.EVEN_SPLIT || kind == Kind.CUT_VOTERS) {
                plan.add(new Fault(Kind.ADD_SERVER, Target.ANY));
            }
            if (AIMED.contains(kind)) {
                Stream.of(Target.CONTROL, Target.SHARD, Target.GATEWAY)
                        .forEach(role -> plan.add(new Fault(kind, role)));
            } else if (kind != Kind.ADD_SERVER && !kind.needsZones()) {
                plan.add(new Fault(kind, Target.CONTROL));
            }
        }
        return plan;
    }

    /** Faults drawn from a seed, which leave the number of servers as it is. */
    public static List<Fault> random(int count, int servers, int replicas, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Kind> kinds = Arrays.stream(Kind.values())
                .filter(kind ->
                        kind.suits(servers, replicas) && !NEVER_DRAWN.contains(kind) && !OF_REPLICAS.contains(kind))
                .toList();
        Target[] targets = Target.values();
        return Stream.generate(() ->
                        new Fault(kinds.get(random.nextInt(kinds.size())), targets[random.nextInt(targets.length)]))
                .limit(count)
                .toList();
    }

    /** Refuses a plan with a fault that makes no sense for the cluster's size at that point. */
    public static void requireFit(List<Fault> plan, int founders, int foundingReplicas) {
        int servers = founders;
        int replicas = foundingReplicas;
        for (Fault fault : plan) {
            if (!fault.kind.suits(servers, replicas)) {
                throw new BadInputException(
                        "%s cannot be done with %d servers and %d replicas".formatted(fault, servers, replicas));
            }
            replicas = switch (fault.kind) {
                case FIVE_REPLICAS -> ClusterConfig.MOST_REPLICAS;
                case THREE_REPLICAS -> ClusterConfig.USUAL_REPLICAS;
                default -> replicas;
            };
            servers += fault.kind == Kind.ADD_SERVER ? 1 : fault.kind == Kind.RETIRE_SERVER ? -1 : 0;
        }
    }

    @Override
    public String toString() {
        return (kind + (target == Target.ANY ? "" : ":" + target))
                .toLowerCase(Locale.ROOT)
                .replace('_', '-');
    }
}
