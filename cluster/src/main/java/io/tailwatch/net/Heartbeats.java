package io.tailwatch.net;

import io.tailwatch.model.wire.Json;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends and hears heartbeats on the network thread, and publishes what they show to every thread. */
final class Heartbeats implements Liveness, Notes {
    static final long STEP_MILLIS = 25;

    private static final Logger LOG = LoggerFactory.getLogger(Heartbeats.class);
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(STEP_MILLIS);
    /** A round trip counts for this long from its start, by the real clock, so no pause can stretch it. */
    private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** TCP doubles its wait after each loss, so after this much a new connection heals sooner than the old one. */
    private static final long REDIAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Up to this many servers give each peer a turn every 50 ms, and more every 100 ms. */
    private static final int SMALL_CLUSTER = 8;

    /** With fewer, the first of them would notice a death later. */
    private static final int NEIGHBOURS = 4;

    private static final long ALARM_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final int self;
    private final boolean needsTime;
    private final long run = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    private final MemberFile memberFile;
    private final Executor diskThread;
    private final AtomicReference<MemberList> list;
    private final MajorityClock clock;
    private final Announcements announcements;
    private final BrokenLinks brokenLinks;
    private final Witnesses witnesses;
    private final Map<Integer, PeerHealth> health = new HashMap<>();
    private final Map<Integer, BeatPace> paces = new HashMap<>();
    private final Set<Integer> up = ConcurrentHashMap.newKeySet();
    private final Set<Integer> refusing = ConcurrentHashMap.newKeySet();

    private volatile long majorityUntil = System.nanoTime();
    private volatile boolean alone;
    private long lastStep = System.nanoTime();
    private long awake;
    private long steps;
    private long alarmedAwake;
    private long majorityChanges;
    private boolean hadMajority;

    Heartbeats(ClusterConfig config, int self, Path dataDir, InstantSource wall, Executor diskThread) {
        this.self = self;
        this.diskThread = diskThread;
        needsTime = !config.schedule().manual();
        memberFile = new MemberFile(dataDir, config);
        list = new AtomicReference<>(memberFile.load());
        clock = new MajorityClock(wall);
        announcements = new Announcements(self);
        brokenLinks = new BrokenLinks(self, announcements);
        witnesses = new Witnesses(announcements);
    }

    @Override
    public List<Member> members() {
        return list().members();
    }

    @Override
    public void setMembers(long version, List<Member> members) {
        if (adopt(new MemberList(version, members))) {
            memberFile.save(list());
        }
    }

    @Override
    public boolean hasMajority() {
        return alone || System.nanoTime() - majorityUntil < 0;
    }

    @Override
    public boolean isUp(int server) {
        return server == self ? hasMajority() : up.contains(server);
    }

    /** A small cluster has so few links that a stalled one is rarer than a lost server, and it does not wait to ask. */
    @Override
    public boolean isMissedByOthers(int server) {
        return members().size() <= SMALL_CLUSTER || witnesses.missedByAny(up).contains(server);
    }

    @Override
    public boolean hasEnded(int server) {
        return refusing.contains(server);
    }

    @Override
    public long nowMillis() {
        return clock.nowMillis();
    }

    @Override
    public void announce(String subject, byte[] value) {
        announcements.announce(subject, value);
    }

    @Override
    public void mention(String subject, byte[] value) {
        announcements.mention(subject, value);
    }

    @Override
    public Optional<byte[]> announced(int server, String subject) {
        return announcements.announced(server, subject);
    }

    @Override
    public void receive(int sender, Frame note, Connection from) {
        long now = System.nanoTime();
        MemberList own = list();
        if (note.kind() == Frame.Kind.MEMBERS) {
            MemberList theirs = Json.read(note.body(), MemberList.class);
            if (adopt(theirs)) {
                diskThread.execute(() -> memberFile.save(theirs));
            } else if (theirs.version() < own.version()) {
                from.send(Frame.note(Frame.Kind.MEMBERS, Json.write(own)));
            }
            return;
        }
        Beat beat = Beat.read(note.body());
        if (beat.membersVersion() != own.version()) {
            // A newer list is adopted and an older one is answered, so either way both end up with the newer.
            from.send(Frame.note(Frame.Kind.MEMBERS, Json.write(own)));
        }
        // A peer with a newer list knows that ours is wrong, so it must not help us to a majority of it.
        if (beat.membersVersion() <= own.version()) {
            PeerHealth peer = health.get(sender);
            if (peer == null || peer.run() != beat.run()) {
                peer = new PeerHealth(beat, now);
                health.put(sender, peer);
            }
            if (peer.hear(beat, run, now, awake)) {
                announcements.heard(sender, beat.announcements());
                paceOf(sender).heard(beat.asks());
            }
        }
    }

    /** Called every {@link #STEP_MILLIS}. */
    void step(Links links) {
        long now = System.nanoTime();
        // A step that comes late means that this server was not listening, which is no fault of its peers.
        awake += Math.min(now - lastStep, 2 * STEP_NANOS);
        lastStep = now;
        MemberList current = list();
        links.follow(current.members());
        long wallOffset = clock.ownOffset();
        countMajority(current, now, wallOffset);
        int stepsPerBeat = current.members().size() <= SMALL_CLUSTER ? 2 : 4;
        steps++;
        up.removeIf(server -> links.to(server) == null);
        paces.keySet().removeIf(server -> links.to(server) == null);
        List<Integer> peers = current.members().stream()
                .map(Member::id)
                .filter(server -> links.to(server) != null)
                .toList();
        chooseWhomToAsk(peers, current.members().size() <= SMALL_CLUSTER);
        announceMissed(peers);
        // No part ever falls, so the sum changes with each.
        long news = announcements.news() + majorityChanges + current.version();
        for (int server : peers) {
            Links.Pair pair = Objects.requireNonNull(links.to(server));
            PeerHealth peer = health.get(server);
            BeatPace pace = paceOf(server);
            judge(server, peer, pair);
            // Peers take turns, since beats to all of a large cluster at once would hold up the thread.
            if (pace.takeBeat((steps + server) % stepsPerBeat == 0, news)) {
                pair.urgent().note(beat(current, wallOffset, peer, pace.isAsking()));
            }
        }
    }

    /** In a large cluster a server watches its neighbours in order of id, and others only when there is a doubt. */
    private void chooseWhomToAsk(List<Integer> peers, boolean small) {
        IntSet doubted = witnesses.missedByAny(up);
        int[] ring =
                peers.stream().filter(up::contains).mapToInt(server -> server).toArray();
        int after = -Arrays.binarySearch(ring, self) - 1;
        for (int i = -NEIGHBOURS / 2; i < NEIGHBOURS / 2 && ring.length > 0; i++) {
            doubted.add(ring[Math.floorMod(after + i, ring.length)]);
        }
        boolean all = small || !hasMajority();
        for (int server : peers) {
            PeerHealth peer = health.get(server);
            paceOf(server)
                    .ask(
                            all
                                    || doubted.contains(server)
                                    || !up.contains(server)
                                    || peer == null
                                    || peer.isOverdue(awake),
                            awake);
        }
    }

    private void announceMissed(List<Integer> peers) {
        boolean more = witnesses.announce(peers.stream().filter(this::misses).toList());
        // The others have yet to start asking. Seldom, as an overloaded cluster misses somebody all the time.
        if (more && awake - alarmedAwake > ALARM_SPACING_NANOS) {
            alarmedAwake = awake;
            paces.values().forEach(BeatPace::hurry);
        }
    }

    private boolean misses(int server) {
        PeerHealth peer = health.get(server);
        return peer == null
                || !up.contains(server)
                || (peer.isFading(awake) && paceOf(server).hadTimeToAnswer(awake));
    }

    private BeatPace paceOf(int server) {
        return paces.computeIfAbsent(server, _ -> new BeatPace());
    }

    void stop() {
        alone = false;
        majorityUntil = System.nanoTime();
        up.clear();
    }

    private Frame beat(MemberList current, long wallOffset, @Nullable PeerHealth peer, boolean asks) {
        var beat = new Beat(
                run,
                current.version(),
                System.nanoTime(),
                wallOffset,
                clock.agreedOffset(),
                hasMajority(),
                asks,
                peer == null ? Beat.Echo.NONE : peer.echo(),
                announcements.own());
        return Frame.note(Frame.Kind.BEAT, beat.write());
    }

    private void judge(int server, @Nullable PeerHealth peer, Links.Pair links) {
        if (peer == null || !peer.echoedSince(awake - REDIAL_NANOS)) {
            links.reopenIfOlderThan(REDIAL_NANOS);
        }
        links.keepOpen();
        if (links.urgent().refused()) {
            refusing.add(server);
        } else {
            refusing.remove(server);
        }
        BeatPace pace = paceOf(server);
        if (peer != null && up.contains(server) && pace.isAsking() && peer.isFading(awake)) {
            links.detour().suspect();
        }
        // A longer stall is a broken link, and must count as one so that one of its ends stands aside.
        boolean excused = peer != null
                && up.contains(server)
                && (links.detour().isOpen() || !pace.hadTimeToAnswer(awake))
                && peer.claimsMajority()
                && peer.echoedSince(awake - REDIAL_NANOS);
        if (peer != null && (peer.isUp(awake) || excused) && !links.urgent().refused()) {
            if (up.add(server)) {
                LOG.info("Server {} is up", server);
            }
        } else if (up.remove(server)) {
            LOG.warn("Server {} is down", server);
        }
    }

    private void countMajority(MemberList current, long now, long wallOffset) {
        var ages = new LongArrayList();
        var clocks = new ArrayList<Span>();
        Optional<Span> learned = Optional.empty();
        for (Member member : current.members()) {
            PeerHealth peer = health.get(member.id());
            if (member.id() == self) {
                ages.add(0);
                clocks.add(new Span(wallOffset, wallOffset));
            } else if (peer != null) {
                long age = now - peer.roundTripStart().orElse(now - LEASE_NANOS);
                if (age < LEASE_NANOS) {
                    ages.add(age);
                    clocks.add(peer.wallOffset());
                    learned = learned.or(peer::agreedOffset);
                }
            }
        }
        boolean enough = ages.size() >= current.majority() && current.contains(self);
        if (enough) {
            clock.update(wallOffset, clocks, learned);
            ages.sort(null);
        }
        enough &= !needsTime || clock.agreedOffset().isPresent();
        boolean aside = brokenLinks.mustStandAside(current, up, now) && enough;
        enough &= !aside;
        majorityUntil = enough ? now - ages.getLong(current.majority() - 1) + LEASE_NANOS : now;
        alone = enough && current.members().size() == 1;
        if (enough != hadMajority) {
            hadMajority = enough;
            majorityChanges++;
            if (enough) {
                LOG.info(
                        "Reached a majority of the {} servers",
                        current.members().size());
            } else if (aside) {
                LOG.warn("Standing aside: this server cannot reach one that the others can");
            } else {
                LOG.warn(
                        "Cut off from the majority of the {} servers: refusing positions and queries",
                        current.members().size());
            }
        }
    }

    private boolean adopt(MemberList offered) {
        MemberList before = list.getAndUpdate(own -> offered.version() > own.version() ? offered : own);
        return offered.version() > before.version();
    }

    private MemberList list() {
        return Objects.requireNonNull(list.get());
    }
}
