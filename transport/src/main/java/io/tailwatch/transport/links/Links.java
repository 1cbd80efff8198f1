package io.tailwatch.transport.links;

import io.tailwatch.transport.DivergenceCheck;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.detector.FailureDetector;
import io.tailwatch.transport.detector.NoteLinks;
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
    /** Echoes and scouts. A lost packet stalls one link. When many are slow it is overload, and checks add to that. */
    private static final int CHECKS_A_STEP = 2;

    final FailureDetector detector;
    final Founding founding;
    final Incarnations incarnations;
    final DivergenceCheck divergenceCheck = new DivergenceCheck();
    final PeerCertificates certificates = new PeerCertificates();

    private final Vertx vertx;
    private final NetClient client;
    private final Hello hello;
    private final Relocations relocations;
    private final boolean hadHistory;
    private final LongSupplier nanos;
    private final Map<Integer, Route> byServer = new HashMap<>();
    private final Set<Integer> overdue = ConcurrentHashMap.newKeySet();
    private List<Member> members = List.of();
    private int checksLeft;

    Links(
            Vertx vertx,
            NetClient client,
            Hello hello,
            Founding founding,
            Relocations relocations,
            IncarnationFile incarnationFile,
            LongSupplier nanos,
            Function<NoteLinks, FailureDetector> newDetector) {
        this.vertx = vertx;
        this.client = client;
        this.hello = hello;
        this.nanos = nanos;
        this.founding = founding;
        this.relocations = relocations;
        hadHistory = founding.id() != null;
        detector = newDetector.apply(this);
        incarnations =
                new Incarnations(hello.server(), detector, detector, incarnationFile.load(), incarnationFile::save);
    }

    @Override
    public void send(int server, byte[] note) {
        to(server).ifPresent(route -> route.urgent.note(Frame.note(Frame.Kind.BEAT, note)));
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
    public boolean hadHistory() {
        return hadHistory;
    }

    @Override
    public void trip(String why) {
        divergenceCheck.trip(why);
    }

    @Override
    public boolean isTripped() {
        return divergenceCheck.isTripped();
    }

    /** On any thread. */
    @Override
    public Member locate(Member member) {
        return relocations.locate(member);
    }

    /** Whether this server has a majority of members among which that one is counted. */
    boolean counts(int server) {
        return detector.hasMajority() && detector.counted().stream().anyMatch(member -> member.id() == server);
    }

    /** Whether the caller is not the process that its server now is. */
    boolean isReplaced(Hello caller) {
        Route route = byServer.get(caller.server());
        return incarnations.isReplaced(caller.server(), caller.incarnation())
                || (route != null && route.urgent.leadsToAnotherThan(caller.incarnation()));
    }

    /** On any thread. It wakes none, since callers repeat it many times a tick. */
    void suspect(int server) {
        overdue.add(server);
    }

    void step() {
        follow(detector.members());
        long now = nanos();
        checksLeft = CHECKS_A_STEP;
        byServer.values().forEach(route -> route.step(now));
        overdue.removeIf(this::check);
    }

    /** False if it must wait for a later step. */
    private boolean check(int server) {
        Route route = byServer.get(server);
        if (route == null || !detector.isUp(server) || !route.isUnproven()) {
            return true;
        }
        boolean allowed = takeCheck();
        if (allowed) {
            route.suspect();
        }
        return allowed;
    }

    boolean takeCheck() {
        return checksLeft-- > 0;
    }

    Optional<Route> to(int server) {
        return Optional.ofNullable(byServer.get(server));
    }

    Future<Connection> dial(SocketAddress target, Hello own, Link link) {
        return client.connect(target)
                .compose(
                        socket -> certificates.admit(socket, () -> new Connection(vertx, socket, own, founding, link)));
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
