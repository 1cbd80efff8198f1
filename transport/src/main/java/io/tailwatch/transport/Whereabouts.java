package io.tailwatch.transport;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where the members are, since a cluster can be restored on other hosts than its list names. A founder is where the
 * configuration says. An added server has moved if it answers at another address, and has never answered this process at
 * its own. So a second copy of it draws no calls away. Network thread only, but for {@link #locate}.
 */
final class Whereabouts {
    private record Probe(Member server, Link link) {}

    private static final Logger LOG = LoggerFactory.getLogger(Whereabouts.class);

    private final Hello hello;
    private final List<Member> founders;
    private final List<Member> described;
    private final Consumer<List<Member>> save;
    private final Map<Integer, Member> moved = new ConcurrentHashMap<>();

    /** Addresses to try, from the files and from other members. */
    private final Map<Integer, Member> hints = new HashMap<>();

    /** The same from the servers themselves. */
    private final Map<Integer, Member> claims = new HashMap<>();

    private final Map<Integer, Probe> probes = new HashMap<>();

    /**
     * @param described the added servers as the files beside the configuration have them
     * @param saved what {@code save} was last given
     */
    Whereabouts(
            Hello hello,
            List<Member> founders,
            List<Member> described,
            List<Member> saved,
            Consumer<List<Member>> save) {
        this.hello = hello;
        this.founders = founders;
        this.described = described;
        this.save = save;
        described.forEach(server -> hints.put(server.id(), server));
        saved.forEach(server -> moved.put(server.id(), server));
    }

    Member locate(Member member) {
        return withId(founders, member.id())
                .or(() -> Optional.ofNullable(moved.get(member.id())))
                .map(member::at)
                .orElse(member);
    }

    /** What this server tells others of its own address. */
    Optional<Member> ownClaim() {
        return withId(described, hello.server());
    }

    void hearClaim(Member caller) {
        claims.put(caller.id(), caller);
    }

    /** The moved servers to which this one is connected. */
    List<Member> inReach(Links links) {
        return moved.values().stream()
                .filter(server -> links.to(server.id())
                        .filter(route -> route.urgent.isOpen())
                        .isPresent())
                .toList();
    }

    /** Another member is connected to the server there. A list may have brought the same address, but the next need not. */
    void hearWitness(Links links, Member server) {
        if (server.id() == hello.server()
                || links.to(server.id()).filter(route -> leadsTo(route, server)).isPresent()) {
            move(links, server);
        } else {
            hints.put(server.id(), server);
        }
    }

    /**
     * For each step, once the listed addresses have had their time to answer.
     *
     * @param joinedLate the cluster served before this server started. A restore stops every server, so a claim may be a second copy's
     */
    void seekTheSilent(Links links, boolean joinedLate) {
        if (!joinedLate) {
            hints.putAll(claims);
        }
        hints.values().forEach(server -> startProbe(links, server));
        hints.clear();
        claims.clear();
        for (Probe probe : List.copyOf(probes.values())) {
            if (!isSought(links, probe.server())) {
                endProbe(probe.server().id());
            } else if (probe.link().isOpen()) {
                endProbe(probe.server().id());
                move(links, probe.server());
            } else {
                probe.link().keepOpen();
            }
        }
    }

    void close() {
        List.copyOf(probes.keySet()).forEach(this::endProbe);
    }

    private void startProbe(Links links, Member server) {
        Probe running = probes.get(server.id());
        if (isSought(links, server) && (running == null || !running.server().equals(server))) {
            endProbe(server.id());
            probes.put(server.id(), new Probe(server, new Link(links, server, new PeerAddress(server), hello)));
        }
    }

    private void endProbe(int server) {
        Optional.ofNullable(probes.remove(server))
                .ifPresent(probe -> probe.link().retire());
    }

    private boolean isSought(Links links, Member server) {
        return withId(founders, server.id()).isEmpty()
                && links.to(server.id())
                        .filter(route -> !route.urgent.hasOpened() && !leadsTo(route, server))
                        .isPresent();
    }

    private void move(Links links, Member server) {
        if (!server.equals(moved.put(server.id(), server))) {
            LOG.info("Server {} has moved to {}:{}", server.id(), server.host(), server.peerPort());
            save.accept(List.copyOf(moved.values()));
            links.detector.relocate();
        }
    }

    private static boolean leadsTo(Route route, Member server) {
        return route.peer.at(server).equals(route.peer);
    }

    private static Optional<Member> withId(List<Member> servers, int id) {
        return servers.stream().filter(server -> server.id() == id).findFirst();
    }
}
