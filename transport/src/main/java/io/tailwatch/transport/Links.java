package io.tailwatch.transport;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.SocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** This server's way to every other member. Network thread only. */
final class Links implements NoteLinks {
    final FailureDetector detector;
    final Founding founding;
    final RollCall rollCall;
    final Whereabouts whereabouts;

    private final Vertx vertx;
    private final NetClient client;
    private final Hello hello;
    private final List<Member> known;
    private final LongSupplier nanos;
    private final Map<Integer, Route> byServer = new HashMap<>();
    private final Set<Integer> overdue = ConcurrentHashMap.newKeySet();
    private List<Member> members = List.of();

    Links(
            Vertx vertx,
            NetClient client,
            Hello hello,
            Founding founding,
            Whereabouts whereabouts,
            List<Member> known,
            LongSupplier nanos,
            Function<NoteLinks, FailureDetector> newDetector) {
        this.vertx = vertx;
        this.client = client;
        this.hello = hello;
        this.nanos = nanos;
        this.founding = founding;
        this.whereabouts = whereabouts;
        this.known = known;
        detector = newDetector.apply(this);
        rollCall = new RollCall(this, hello, known);
    }

    @Override
    public void send(int server, byte[] note) {
        if (!rollCall.doubtsTheMembers()) {
            to(server).ifPresent(route -> route.urgent.note(Frame.note(Frame.Kind.BEAT, note)));
        }
    }

    @Override
    public boolean refuses(int server) {
        return to(server).filter(route -> route.urgent.refused()).isPresent();
    }

    @Override
    public boolean tryDetour(int server) {
        to(server).ifPresent(Route::suspect);
        return to(server).filter(Route::hasDetour).isPresent();
    }

    @Override
    public void redial(int server) {
        to(server).ifPresent(Route::redial);
    }

    long nanos() {
        return nanos.getAsLong();
    }

    @Override
    public boolean isDisplaced() {
        return founding.isDisplaced();
    }

    @Override
    public boolean knowsTheMembers() {
        return rollCall.hasHeardEnough();
    }

    @Override
    public boolean knewAtStart(int server) {
        return known.stream().anyMatch(member -> member.id() == server);
    }

    /** On any thread. */
    @Override
    public Member locate(Member member) {
        return whereabouts.locate(member);
    }

    /** Whether this server has a majority of members among which that one is counted. */
    boolean counts(int server) {
        return detector.hasMajority() && detector.counted().stream().anyMatch(member -> member.id() == server);
    }

    /** On any thread. It wakes none, since callers repeat it many times a tick. */
    void suspect(int server) {
        overdue.add(server);
    }

    void step() {
        follow(detector.members());
        long now = nanos();
        byServer.forEach((server, route) -> route.step(now, overdue.remove(server) && detector.isUp(server)));
        rollCall.step(members);
        if (founding.isDisplaced() && majorityServes()) {
            founding.noteMajorityServes();
        }
    }

    private boolean majorityServes() {
        List<Member> counted = detector.counted();
        return counted.stream().filter(member -> detector.isUp(member.id())).count() > counted.size() / 2;
    }

    Optional<Route> to(int server) {
        return Optional.ofNullable(byServer.get(server));
    }

    Future<Connection> dial(SocketAddress target, Hello own, Link link) {
        return client.connect(target).map(socket -> new Connection(vertx, socket, own, founding, link));
    }

    Optional<Route> anyResponsive() {
        List<Route> routes = byServer.values().stream()
                .filter(route -> detector.isUp(route.peer.id()) && !route.isSuspected())
                .toList();
        return routes.stream()
                .skip(ThreadLocalRandom.current().nextInt(Math.max(1, routes.size())))
                .findFirst();
    }

    /** A server that only changes its zone, or comes to count, keeps its connections. */
    void follow(List<Member> current) {
        if (current.equals(members)) {
            return;
        }
        members = current;
        List<Route> gone = byServer.values().stream()
                .filter(route -> current.stream()
                        .noneMatch(member -> member.inZone(route.peer.zone())
                                .withJoining(route.peer.joining())
                                .equals(route.peer)))
                .toList();
        byServer.values().removeAll(gone);
        current.stream()
                .filter(member -> member.id() != hello.server())
                .forEach(member -> byServer.computeIfAbsent(member.id(), _ -> new Route(this, member, hello)));
        gone.forEach(Route::retire);
    }
}
