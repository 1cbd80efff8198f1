package io.tailwatch.transport;

import static io.tailwatch.transport.DetectorTimes.LEASE;
import static io.tailwatch.transport.DetectorTimes.MEMORY;
import static io.tailwatch.transport.DetectorTimes.MILLI;
import static io.tailwatch.transport.DetectorTimes.PATIENCE;
import static io.tailwatch.transport.DetectorTimes.SILENCE;
import static io.tailwatch.transport.DetectorTimes.STEP;

import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Decides who is up, whether this server has a majority, and what time it is. A server exchanges beats with at most six
 * neighbours, which pass on what they know of the rest. It asks any other directly only when there is a doubt, and
 * suspects nobody that it has not asked itself. {@link Liveness} is for any thread, and all else for the detector's loop.
 */
public final class FailureDetector implements Liveness {
    /** {@code save} keeps a newer list of members for the next start. */
    public record Setup(int self, boolean needsTime, MemberList members, Consumer<MemberList> save, NoteLinks links) {}

    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
    private static final byte[] NOTHING = {};
    private static final int STEPS_PER_TURN = 4;
    private static final long LATE_STEP = 3 * STEP;
    private static final int NEIGHBOURS = 6;
    private static final long AGE_UNIT = 5 * MILLI;
    private static final int UNKNOWN_AGE = 255;

    private final Setup setup;
    private final int self;
    private final LongSupplier nanos;
    private final long run;
    private final AtomicReference<MemberList> newestList;
    private final MajorityClock clock;
    private final Announcements announcements;
    private final Verdicts verdicts;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile Map<Integer, PeerWatch> byId = Map.of();
    private volatile long majorityUntil;

    private MemberList list = new MemberList(-1, List.of());
    private List<PeerWatch> peers = List.of();
    private SelfReport report = SelfReport.NONE;
    private volatile long roundTripMillis;
    private long lastStep;
    private long listeningSince;
    private long awake;
    private long steps;
    private long stall;
    private long stallAwake;
    private long wallOffset;
    private long toldWallOffset;
    private long toldNews = -1;
    private long toldStep = -STEPS_PER_TURN;

    FailureDetector(Setup setup, LongSupplier nanos, InstantSource wall, long run) {
        this.setup = setup;
        this.nanos = nanos;
        this.run = run;
        self = setup.self();
        newestList = new AtomicReference<>(setup.members());
        clock = new MajorityClock(nanos, wall);
        announcements = new Announcements(self, run);
        verdicts = new Verdicts(self, setup.links());
        lastStep = nanos.getAsLong();
        listeningSince = lastStep;
        majorityUntil = lastStep;
        wallOffset = clock.ownOffset();
    }

    public static FailureDetector start(Platform platform, Loop loop, Setup setup) {
        var detector = new FailureDetector(
                setup, platform::nanos, platform.wall(), loop.random().nextInt(1, Integer.MAX_VALUE));
        loop.every(Duration.ofNanos(STEP), detector::step);
        return detector;
    }

    @Override
    public List<Member> members() {
        return newestList().members();
    }

    @Override
    public void setMembers(long version, List<Member> members) {
        if (version > newestList().version()) {
            var offered = new MemberList(version, members);
            setup.save().accept(newestList.updateAndGet(own -> version > own.version() ? offered : own));
        }
    }

    @Override
    public boolean hasMajority() {
        return nanos.getAsLong() - majorityUntil < 0;
    }

    @Override
    public boolean isUp(int server) {
        return verdict(server) == Verdict.UP;
    }

    @Override
    public Verdict verdict(int server) {
        if (server == self) {
            return hasMajority() ? Verdict.UP : Verdict.SUSPECTED;
        }
        PeerWatch peer = byId.get(server);
        return peer == null ? Verdict.LOST : peer.verdict;
    }

    @Override
    public void onVerdict(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public boolean hasEnded(int server) {
        PeerWatch peer = byId.get(server);
        return peer != null && peer.ended;
    }

    @Override
    public long roundTripMillis() {
        return roundTripMillis;
    }

    @Override
    public long nowMillis() {
        return clock.nowMillis();
    }

    @Override
    public void announce(String subject, byte[] value) {
        announcements.say(subject, value, true);
    }

    @Override
    public void mention(String subject, byte[] value) {
        announcements.say(subject, value, false);
    }

    @Override
    public void onAnnouncement(String subject, Runnable listener) {
        announcements.listen(subject, listener);
    }

    @Override
    public Optional<byte[]> announced(int server, String subject) {
        return announcements.announced(server, subject);
    }

    /** A call to the server is overdue or has failed, so it is asked until it answers. */
    public void doubt(int server) {
        Optional.ofNullable(byId.get(server)).ifPresent(PeerWatch::doubt);
    }

    /** The server has replied to a call. */
    public void answered(int server) {
        Optional.ofNullable(byId.get(server)).ifPresent(peer -> peer.answered(awake));
    }

    /** This server has no core to spare. Its first stall may then be a long one, so it asks for patience beforehand. */
    public void saturated() {
        expectStall(2 * SILENCE / 3 + STEP);
    }

    public void receive(int sender, byte[] note) {
        long now = nanos.getAsLong();
        Beat beat = Beat.read(note);
        if (beat.members().length > 0 && beat.membersVersion() > newestList().version()) {
            setMembers(
                    beat.membersVersion(),
                    Json.read(beat.members(), MemberList.class).members());
        }
        followMembers(now);
        PeerWatch peer = byId.get(sender);
        // A peer with a newer list knows that ours is wrong, so it must not help us to a majority of it.
        if (peer == null || beat.membersVersion() > list.version()) {
            return;
        }
        if (!peer.isOfRun(beat.run())) {
            announcements.restarted(sender, beat.run());
        }
        boolean answer = peer.hear(beat, run, now, awake);
        peer.timeRoundTrip(now - lastStep > LATE_STEP ? now : listeningSince);
        announcements.read(beat.news());
        for (int i = 0; i < beat.ages().length && beat.membersVersion() == list.version(); i++) {
            PeerWatch other = byId.get(list.members().get(i).id());
            int age = Byte.toUnsignedInt(beat.ages()[i]);
            if (other != null && age != UNKNOWN_AGE) {
                other.relayed(peer, beat.sent() - age * AGE_UNIT);
            }
        }
        if (answer) {
            beat(peer, now);
        }
    }

    void step() {
        long now = nanos.getAsLong();
        noteStall(now - lastStep);
        listeningSince = now - lastStep > LATE_STEP ? now : listeningSince;
        lastStep = now;
        roundTripMillis = quickRoundTrip() / MILLI;
        boolean turn = ++steps % STEPS_PER_TURN == 0;
        followMembers(now);
        wallOffset = clock.ownOffset();
        BitSet accused = readReports();
        boolean changed = judge();
        changed |= countMajority(now, turn, accused);
        if (changed) {
            chooseNeighbours();
        }
        if (steps % (2 * STEPS_PER_TURN) == 0 && !peers.isEmpty()) {
            // Every link, and every clock, is tried now and then.
            peers.get((int) ((self + steps / (2 * STEPS_PER_TURN)) % peers.size()))
                    .doubt();
        }
        boolean tellAll = takeNews();
        boolean beats = turn || (peers.size() <= STEPS_PER_TURN && steps % 2 == 0);
        for (PeerWatch peer : peers) {
            if (peer.review(accused.get(peer.id), now, awake) || tellAll || (beats && peer.isAsked())) {
                beat(peer, now);
            }
        }
        if (changed) {
            listeners.forEach(Runnable::run);
        }
    }

    void stop() {
        majorityUntil = nanos.getAsLong();
        byId = Map.of();
    }

    /** A step that comes late means that this server was not listening, and may soon be as slow to speak. */
    private void noteStall(long sinceLastStep) {
        awake += Math.min(sinceLastStep, 2 * STEP);
        if (sinceLastStep > SILENCE) {
            LOG.warn("This server stood still for {} ms", sinceLastStep / MILLI);
            verdicts.stalled(awake);
        }
        expectStall(sinceLastStep);
    }

    /** A slow link of this server's own lengthens them all, while two thirds of its neighbours may be slow themselves. */
    private long quickRoundTrip() {
        long[] trips = peers.stream()
                .filter(peer -> peer.neighbour && peer.verdict == Verdict.UP)
                .mapToLong(peer -> peer.roundTrip)
                .sorted()
                .toArray();
        return trips.length == 0 ? 0 : trips[(trips.length - 1) / 3];
    }

    private void expectStall(long length) {
        if (length >= stall || awake - stallAwake > MEMORY) {
            stall = length;
            stallAwake = awake;
        }
    }

    private void followMembers(long now) {
        MemberList newest = newestList();
        if (newest.version() != list.version()) {
            list = newest;
            peers = list.members().stream()
                    .filter(member -> member.id() != self)
                    .map(member -> Objects.requireNonNullElseGet(byId.get(member.id()), () -> {
                        var peer = new PeerWatch(member.id(), now);
                        peer.upAwake = awake;
                        return peer;
                    }))
                    .toList();
            Map<Integer, PeerWatch> index = new HashMap<>();
            peers.forEach(peer -> index.put(peer.id, peer));
            byId = index;
            chooseNeighbours();
        }
    }

    /** On the ring of those that are up, 1, k and k² places away in each direction, with k³ about their number. */
    private void chooseNeighbours() {
        List<PeerWatch> ring =
                peers.stream().filter(peer -> peer.verdict == Verdict.UP).toList();
        peers.forEach(peer -> peer.neighbour = peers.size() <= NEIGHBOURS);
        int next = (int) ring.stream().filter(peer -> peer.id < self).count();
        int k = Math.max(2, (int) Math.round(Math.cbrt(ring.size())));
        for (int away = 1; away <= k * k && !ring.isEmpty(); away *= k) {
            ring.get(Math.floorMod(next + away - 1, ring.size())).neighbour = true;
            ring.get(Math.floorMod(next - away, ring.size())).neighbour = true;
        }
    }

    /** Returns the servers that any peer which is up misses. */
    private BitSet readReports() {
        BitSet accused = new BitSet();
        for (PeerWatch peer : peers) {
            peer.takeReport(announcements.announced(peer.id, SelfReport.SUBJECT).orElse(NOTHING));
            if (peer.verdict == Verdict.UP) {
                accused.or(peer.report.missed());
            }
        }
        return accused;
    }

    private boolean judge() {
        boolean changed = false;
        boolean hasMajority = hasMajority();
        for (PeerWatch peer : peers) {
            Verdict verdict = verdicts.next(peer, peers, hasMajority, awake);
            if (verdict != peer.verdict) {
                peer.verdict = verdict;
                changed = true;
                switch (verdict) {
                    case UP -> LOG.info("Server {} is up", peer.id);
                    case SUSPECTED -> LOG.info("Server {} is suspected", peer.id);
                    case LOST ->
                        LOG.atLevel(peer.wasUp ? Level.WARN : Level.DEBUG).log("Server {} is down", peer.id);
                }
            }
        }
        return changed;
    }

    /** Renews the lease and this server's report. Says whether it has gained or lost its majority. */
    private boolean countMajority(long now, boolean turn, BitSet accused) {
        long[] ages = new long[peers.size() + 1];
        BitSet missed = new BitSet();
        boolean alarm = false;
        for (int i = 0; i < peers.size(); i++) {
            PeerWatch peer = peers.get(i);
            ages[i] = now - peer.inTouchAt(now);
            missed.set(peer.id, peer.verdict != Verdict.UP || peer.isFading(awake));
            alarm |= missed.get(peer.id) && !report.missed().get(peer.id) && (peer.neighbour || !accused.get(peer.id));
        }
        Arrays.sort(ages);
        long age = ages[Math.min(list.majority() - 1, peers.size())];
        boolean enough = age < LEASE && peers.size() < list.members().size();
        if (enough && (turn || !report.hasMajority())) {
            updateClock(now);
        }
        enough &= !setup.needsTime() || clock.agreedOffset().isPresent();
        boolean aside = verdicts.mustStandAside(peers, list.majority(), awake) && enough;
        enough &= !aside;
        // A cluster of one needs no lease.
        majorityUntil = enough ? now - age + (peers.isEmpty() ? Long.MAX_VALUE / 2 : LEASE) : now;

        boolean changed = enough != report.hasMajority();

        var fresh = new SelfReport(enough, Math.clamp(3 * stall, SILENCE, PATIENCE), missed);
        if (!fresh.equals(report)) {
            report = fresh;
            announcements.say(SelfReport.SUBJECT, report.write(), changed || alarm);
        }
        if (changed && enough) {
            LOG.info("Reached a majority of the {} servers", ages.length);
        } else if (changed && aside) {
            LOG.warn("Standing aside: this server cannot reach one that the others can");
        } else if (changed) {
            LOG.warn("Cut off from the majority of the {} servers: refusing positions and queries", ages.length);
        }
        return changed;
    }

    private void updateClock(long now) {
        List<Span> clocks = new ArrayList<>(List.of(new Span(wallOffset, wallOffset)));
        Optional<Span> learned = Optional.empty();
        for (PeerWatch peer : peers) {
            if (now - peer.inTouchAt(now) < LEASE) {
                peer.wallOffset().ifPresent(clocks::add);
                learned = learned.or(peer::agreedOffset);
            }
        }
        clock.update(wallOffset, clocks, learned);
    }

    /** Whether every peer is owed a beat: for an announcement, new members or a step of the clock. Once a turn at most. */
    private boolean takeNews() {
        // Neither part ever falls, so the sum changes with each.
        long news = announcements.urgent() + list.version();
        if (steps - toldStep < STEPS_PER_TURN || (news == toldNews && Math.abs(wallOffset - toldWallOffset) < STEP)) {
            return false;
        }
        toldStep = steps;
        toldNews = news;
        toldWallOffset = wallOffset;
        return true;
    }

    private void beat(PeerWatch peer, long now) {
        boolean relays = peer.neighbour && peers.size() > NEIGHBOURS;
        byte[] ages = new byte[relays ? list.members().size() : 0];
        for (int i = 0; i < ages.length; i++) {
            PeerWatch other = byId.get(list.members().get(i).id());
            long age = other == null ? 0 : now - other.inTouchAt(now);
            ages[i] = (byte) (age < LEASE ? Math.ceilDiv(age, AGE_UNIT) : UNKNOWN_AGE);
        }
        long confirmed = peer.neighbour ? peer.confirmedNews(run) : 0;
        var beat = new Beat(
                run,
                list.version(),
                peer.hasMembers(list.version()) ? NOTHING : Json.write(list),
                now,
                wallOffset,
                clock.agreedOffset(),
                peer.isAsked(),
                peer.echo(),
                ages,
                confirmed,
                peer.neighbour ? announcements.count() : 0,
                announcements.write(confirmed, peer.id, !relays));
        setup.links().send(peer.id, beat.write());
    }

    private MemberList newestList() {
        return Objects.requireNonNull(newestList.get());
    }
}
