package io.tailwatch.transport;

import io.tailwatch.model.BadInputException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Which servers may fail together. A server with no zone is a zone by itself, so one rule serves clusters with and
 * without zones.
 *
 * @param names the zone of each server that has one
 */
public record Zones(Map<Integer, String> names) {
    public static final Zones NONE = new Zones(Map.of());

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    public static Zones of(Collection<Member> members) {
        return new Zones(members.stream()
                .filter(member -> !member.zone().isEmpty())
                .collect(Collectors.toUnmodifiableMap(Member::id, Member::zone)));
    }

    public static String requireName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new BadInputException(
                    "'" + name + "' is no name for a zone: use 1 to 63 letters, digits, dots, dashes or underscores");
        }
        return name;
    }

    /** A name that this server shares with exactly those in its zone. No user's name has a space. */
    public String nameOf(int server) {
        String name = names.get(server);
        return name == null ? "server " + server : name;
    }

    public boolean same(int server, int other) {
        return nameOf(server).equals(nameOf(other));
    }

    /** How many of these servers each of their zones has, largest first. */
    public List<Integer> sizes(Collection<Integer> servers) {
        return servers.stream().collect(Collectors.groupingBy(this::nameOf)).values().stream()
                .map(List::size)
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    /** Whether a majority of these servers is left after any one zone is lost. */
    public boolean leaveAMajority(Collection<Integer> servers) {
        return !servers.isEmpty() && 2 * sizes(servers).getFirst() < servers.size();
    }

    /** Why a cluster of these servers, which was given zones, cannot survive the loss of one. */
    public Optional<String> weakness(Collection<Integer> servers) {
        return names.isEmpty() || leaveAMajority(servers)
                ? Optional.empty()
                : Optional.of(
                        "one zone has %d of the %d servers, so the cluster cannot survive its loss: use three or more zones, each with under half"
                                .formatted(sizes(servers).getFirst(), servers.size()));
    }
}
