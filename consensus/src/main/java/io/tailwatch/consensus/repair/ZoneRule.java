package io.tailwatch.consensus.repair;

import io.tailwatch.transport.Zones;
import java.util.List;
import java.util.function.Predicate;

/**
 * No change of voters leaves a group more exposed to the loss of a zone than it is now, or will be where it belongs. A joint
 * change needs a majority of the voters before it and of those after, so it is no more exposed than they are.
 */
final class ZoneRule {
    private final Zones zones;
    private final Predicate<Integer> works;
    private final int allowed;

    /** @param expected the servers that work, or that the placement expects back */
    ZoneRule(
            Zones zones,
            List<Integer> voters,
            Predicate<Integer> works,
            List<Integer> wanted,
            Predicate<Integer> expected) {
        this.zones = zones;
        this.works = works;
        allowed = Math.max(exposure(voters, works), exposure(wanted, expected));
    }

    /** Where a zone commits by itself anyway, as in a cluster of two zones, it forbids nothing. */
    boolean allows(List<Integer> voters) {
        return allowed > 0 || exposure(voters) <= allowed;
    }

    /**
     * Below 0 if the group would go on without any one zone, and 0 if it would only stop. Above that a zone commits by
     * itself, and its loss would take entries with it.
     */
    int exposure(List<Integer> voters) {
        return exposure(voters, works);
    }

    private int exposure(List<Integer> voters, Predicate<Integer> counts) {
        List<Integer> working = voters.stream().filter(counts).toList();
        boolean goesOn = working.size() - mostInAZone(working) > voters.size() / 2;
        return goesOn ? -1 : Math.max(0, mostInAZone(voters) - voters.size() / 2);
    }

    private int mostInAZone(List<Integer> servers) {
        return servers.isEmpty() ? 0 : zones.sizes(servers).getFirst();
    }
}
