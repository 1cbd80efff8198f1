package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.LEASE;
import static io.tailwatch.transport.detector.DetectorTimes.MILLI;
import static io.tailwatch.transport.detector.DetectorTimes.QUIET;
import static io.tailwatch.transport.detector.DetectorTimes.SILENCE;
import static io.tailwatch.transport.detector.DetectorTimes.STEP;

import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import io.tailwatch.transport.Zones;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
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
    public record Setup(
            int self,
            boolean needsTime,
            int foundingReplicas,
            MemberList members,
            Consumer<MemberList> save,
            NoteLinks links) {}

    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
    private static final byte[] NOTHING = {};
    private static final int STEPS_PER_TURN = 4;
    private static final long AGE_UNIT = 5 * MILLI;
    private static final int UNKNOWN_AGE = 255;

    private final Setup setup;
    private final int self;
    private final LongSupplier nanos;
    private final long run;
    private final AtomicReference<MemberList> newestList;
    private final Timekeeper time;
    private final Stalls stalls;
    private final Announcements announcements;
    private final Verdicts verdicts;
    private final LinkChecks linkChecks;
    private final ZoneDistances distances = new ZoneDistances();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    /** The lists of senders that this server does not know. */
    private final Map<Integer, MemberList> offers = new HashMap<>();

    private volatile Map<Integer, PeerWatch> byId = Map.of();
    private volatile long majorityUntil;
    private volatile boolean aside;

    private MemberList list = new MemberList(-1, List.of());
    private List<PeerWatch> peers = List.of();
    private Set<Integer> joining = Set.of();
    private boolean hasCountedPeers;
    private int majority;
    private SelfReport report = SelfReport.NONE;
    private volatile long linkDelayMillis;
    private volatile double linkBreaks;
    private long steps;
    private long toldWallOffset;
    private long toldNews = -1;
    private long toldStep = -STEPS_PER_TURN;

    public FailureDetector(Setup setup, LongSupplier nanos, InstantSource wall, long run) {
        this.setup = setup;
        this.nanos = nanos;
        this.run = run;
        self = setup.self();
        newestList = new AtomicReference<>(located(setup.members()));
        time = new Timekeeper(nanos, wall);
        announcements = new Announcements(self, run);
        verdicts = new Verdicts(self, setup.links());
        linkChecks = new LinkChecks(run);
        majorityUntil = nanos.getAsLong();
        stalls = new Stalls(majorityUntil);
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
    public MemberList memberList() {
        return newestList();
    }

    @Override
    public void setMembers(long version, List<Member> members) {
        setMembers(new MemberList(version, members));
    }

    @Override
    public void setMembers(MemberList offered) {
        long version = offered.version();
        if (version > newestList().version()) {
            setup.save().accept(newestList.updateAndGet(own -> version > own.version() ? located(offered) : own));
        }
    }

    @Override
    public boolean hasMajority() {
        return nanos.getAsLong() - majorityUntil < 0 && !time.hasGoneBack();
    }

    @Override
    public boolean isUp(int server) {
        return verdict(server) == Verdict.UP;
    }

    @Override
    public boolean isQuiet(int server) {
        PeerWatch peer = byId.get(server);
        return server != self && (peer == null || peer.quiet);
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
    public boolean standsAside(int server) {
        PeerWatch peer = byId.get(server);
        return server == self ? aside : peer != null && peer.standsAside;
    }

    @Override
    public OptionalInt bridgeTo(int server) {
        PeerWatch peer = byId.get(server);
        return peer == null ? OptionalInt.empty() : peer.bridge;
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
    public long awayMillis(int server) {
        PeerWatch peer = byId.get(server);
        return server == self ? 0 : peer == null ? Long.MAX_VALUE : peer.awayMillis;
    }

    @Override
    public double linkBreaks() {
        return linkBreaks;
    }

    @Override
    public long linkDelayMillis() {
        return linkDelayMillis;
    }

    @Override
    public long distanceMillis(int server) {
        PeerWatch peer = byId.get(server);
        return peer == null ? 0 : distances.nanosTo(peer.zone) / MILLI;
    }

    @Override
    public long roundTripMillis(int server) {
        PeerWatch peer = byId.get(server);
        return peer == null ? 0 : Math.clamp(peer.roundTrip, 0, LEASE) / MILLI;
    }

    @Override
    public long nowMillis() {
        return time.nowMillis();
    }

    @Override
    public boolean knowsTime() {
        return hasMajority() && time.isCertain();
    }

    @Override
    public boolean mayBeAhead() {
        return setup.needsTime() && time.mayBeAhead();
    }

    @Override
    public boolean mayBeBehind() {
        return setup.needsTime() && time.isInDoubt();
    }

    @Override
    public BooleanSupplier checkTime() {
        return time.check();
    }

    @Override
    public long latestMillis() {
        return time.latestMillis();
    }

    @Override
    public void announce(String subject, byte[] value) {
        announcements.say(subject, value, true);
    }

    @Override
    public void gossip(String subject, byte[] value) {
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

    /** A new connection may lead to a new run of the server, which has lost its list of members. */
    public void connected(int server) {
        Optional.ofNullable(byId.get(server)).ifPresent(PeerWatch::forgetMembers);
    }

    /** The server has replied to a call. */
    public void answered(int server) {
        Optional.ofNullable(byId.get(server)).ifPresent(peer -> peer.answered(stalls.awake()));
    }

    /** This server has no core to spare. Its first stall may then be a long one, so it asks for patience beforehand. */
    public void saturated() {
        stalls.expect(2 * SILENCE / 3 + STEP);
    }

    private void offer(int sender, MemberList offered) {
        if (!offered.has(sender)) {
            return;
        }
        MemberList own = newestList();
        boolean isBlank = own.version() == 0 && !setup.links().hadHistory();
        if (!isBlank && own.countsOnly(self)) {
            // It may have run alone, and its logs then differ from the others' under the same terms.
            setup.links().trip("this disk is from before the cluster grew, as server " + sender + " shows");
        } else if (isBlank || own.heeds(sender, offered, self) || isSeconded(sender, offered)) {
            setMembers(offered);
        }
    }

    /** Only one disk may be an old one, so a list that two servers have is the cluster's. */
    private boolean isSeconded(int sender, MemberList offered) {
        offers.put(sender, offered);
        return Collections.frequency(offers.values(), offered) > 1;
    }

    public void receive(int sender, byte[] note) {
        long now = nanos.getAsLong();
        Beat beat = Beat.read(note);
        if (beat.members().length > 0 && beat.membersVersion() > newestList().version()) {
            offer(sender, Json.read(beat.members(), MemberList.class));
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
        boolean answer = peer.hear(beat, run, now, stalls.awake());
        if (peer.timeRoundTrip(stalls.listeningSince(now))) {
            distances.add(peer.zone, peer.roundTrip);
        }
        time.hear(peer, now);
        announcements.read(beat.news());
        boolean sameList = beat.membersVersion() == list.version()
                && beat.ages().length == list.members().size();
        for (int i = 0; i < beat.ages().length && sameList; i++) {
            PeerWatch other = byId.get(list.members().get(i).id());
            int age = Byte.toUnsignedInt(beat.ages()[i]);
            if (other != null && age != UNKNOWN_AGE) {
                other.relayed(peer, beat.sent() - age * AGE_UNIT);
            }
        }
        if (answer) {
            beat(peer, now, false);
        }
    }

    /** It runs too seldom to stay in any cache. So while all is well it avoids streams, which were half of its time. */
    public void step() {
        long now = nanos.getAsLong();
        long sinceLastStep = stalls.step(now);
        long awake = stalls.awake();
        if (sinceLastStep > SILENCE) {
            LOG.warn("This server stood still for {} ms", sinceLastStep / MILLI);
            verdicts.stalled(awake);
        }
        linkDelayMillis = Neighbours.quickDelay(peers, distances) / MILLI;
        boolean turn = ++steps % STEPS_PER_TURN == 0;
        followMembers(now);
        boolean askAll = time.step(now, hasCountedPeers);
        BitSet accused = readReports();
        boolean changed = judge(accused);
        changed |= countMajority(now, turn, accused);
        noteSilences(awake);
        Bridges.choose(self, aside, peers, awake);
        if (changed) {
            Neighbours.choose(self, peers);
        }
        linkChecks.step(peers, accused.get(self), awake);
        boolean tellAll = takeNews();
        boolean beats = turn || (peers.size() <= STEPS_PER_TURN && steps % 2 == 0);
        for (PeerWatch peer : peers) {
            if (time.awaits(peer)) {
                peer.doubt();
            }
            if (peer.review(accused.get(peer.id), now, awake) || tellAll || askAll || (beats && peer.isAsked())) {
                beat(peer, now, askAll);
            }
        }
        if (changed) {
            listeners.forEach(Runnable::run);
        }
    }

    public void stop() {
        majorityUntil = nanos.getAsLong();
        byId = Map.of();
    }

    private void followMembers(long now) {
        MemberList newest = newestList();
        if (newest.version() != list.version()) {
            list = newest;
            verdicts.planFor(Objects.requireNonNullElse(list.replicas(), setup.foundingReplicas()) / 2);
            joining = list.joining();
            peers = list.members().stream()
                    .filter(member -> member.id() != self)
                    .map(member -> Objects.requireNonNullElseGet(byId.get(member.id()), () -> {
                        var peer = new PeerWatch(member.id(), now);
                        peer.upAwake = stalls.awake();
                        return peer;
                    }))
                    .toList();
            Map<Integer, PeerWatch> index = new HashMap<>();
            peers.forEach(peer -> index.put(peer.id, peer));
            byId = index;
            hasCountedPeers = peers.stream().anyMatch(peer -> !joining.contains(peer.id));
            majority = list.majority();
            Zones zones = Zones.of(list.members());
            peers.forEach(peer -> peer.zone = zones.nameOf(peer.id));
            Neighbours.choose(self, peers);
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

    private boolean judge(BitSet accused) {
        boolean changed = false;
        boolean hasMajority = hasMajority();
        long awake = stalls.awake();
        Set<Integer> lostWithZone = hasMajority ? SilentZone.lost(peers, awake) : Set.of();
        for (PeerWatch peer : peers) {
            // One lost packet holds up a distant peer's beats until it has been repeated.
            peer.quiet = peer.unansweredFor(awake) > QUIET + distances.nanosTo(peer.zone) * 3 / 2;
            Verdict verdict =
                    lostWithZone.contains(peer.id) ? Verdict.LOST : verdicts.next(peer, peers, hasMajority, awake);
            if (verdict != peer.verdict) {
                if (peer.verdict == Verdict.UP && !peer.ended && peer.report.hasMajority() && !accused.get(peer.id)) {
                    linkChecks.foundBroken();
                }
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

    private void noteSilences(long awake) {
        for (PeerWatch peer : peers) {
            peer.timeAbsence(awake);
            peer.breaks.review(
                    peer.ended ? 0 : peer.unansweredFor(awake), stalls.count() + peer.report.stalls(), awake);
        }
        linkBreaks = Neighbours.usualBreaks(peers, awake);
    }

    /** Renews the lease and this server's report. Says whether it has gained or lost its majority. */
    private boolean countMajority(long now, boolean turn, BitSet accused) {
        long awake = stalls.awake();
        long[] ages = new long[peers.size() + 1];
        BitSet missed = new BitSet();
        BitSet allAside = new BitSet();
        boolean alarm = false;
        for (int i = 0; i < peers.size(); i++) {
            PeerWatch peer = peers.get(i);
            ages[i] = joining.contains(peer.id) ? Long.MAX_VALUE : now - peer.inTouchAt(now);
            missed.set(peer.id, peer.verdict != Verdict.UP || peer.isFading(awake));
            allAside.set(peer.id, peer.answersFromAside(awake));
            alarm |= missed.get(peer.id) && !report.missed().get(peer.id) && (peer.neighbour || !accused.get(peer.id));
        }
        ages[peers.size()] = joining.contains(self) ? Long.MAX_VALUE : 0;
        Arrays.sort(ages);
        long age = ages[Math.min(majority - 1, peers.size())];
        boolean enough = age < LEASE
                && peers.size() < list.members().size()
                && !setup.links().isTripped();
        if (enough) {
            time.update(now, peers, list, turn || !report.hasMajority());
        }
        enough &= !setup.needsTime() || time.isKnown(now, report.hasMajority());
        aside = verdicts.mustStandAside(peers, awake) && enough;
        allAside.set(self, aside);
        alarm |= !allAside.equals(report.aside());
        enough &= !aside;
        // A cluster of one needs no lease.
        majorityUntil = enough ? now - age + (peers.isEmpty() ? Long.MAX_VALUE / 2 : LEASE) : now;

        boolean changed = enough != report.hasMajority();

        var fresh = new SelfReport(enough, stalls.allowedSilence(), stalls.count(), missed, allAside);
        if (!fresh.equals(report)) {
            report = fresh;
            announcements.say(SelfReport.SUBJECT, report.write(), changed || alarm);
        }
        if (changed && enough) {
            LOG.info("Reached a majority of the {} servers", ages.length - joining.size());
        } else if (changed && aside) {
            LOG.warn("Standing aside: this server cannot reach some that others can");
        } else if (changed) {
            LOG.warn(
                    "Cut off from the majority of the {} servers: refusing positions and queries",
                    ages.length - joining.size());
        }
        return changed;
    }

    /** Whether every peer is owed a beat: for an announcement, new members or a step of the clock. Once a turn at most. */
    private boolean takeNews() {
        // Neither part ever falls, so the sum changes with each.
        long news = announcements.urgent() + list.version();
        if (steps - toldStep < STEPS_PER_TURN
                || (news == toldNews && Math.abs(time.wallOffset() - toldWallOffset) < STEP)) {
            return false;
        }
        toldStep = steps;
        toldNews = news;
        toldWallOffset = time.wallOffset();
        return true;
    }

    private void beat(PeerWatch peer, long now, boolean hurries) {
        boolean relays = peer.neighbour && peers.size() > Neighbours.MOST;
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
                time.wallOffset(),
                time.agreedOffset(),
                time.mayTeach(peer),
                peer.isAsked(),
                hurries,
                peer.echo(),
                ages,
                confirmed,
                peer.neighbour ? announcements.count() : 0,
                announcements.write(confirmed, peer.id, !relays));
        setup.links().send(peer.id, beat.write());
    }

    private MemberList located(MemberList given) {
        return new MemberList(
                        given.version(),
                        given.members().stream().map(setup.links()::locate).toList(),
                        given.replicas())
                .withoutLargeIds();
    }

    private MemberList newestList() {
        return Objects.requireNonNull(newestList.get());
    }
}
