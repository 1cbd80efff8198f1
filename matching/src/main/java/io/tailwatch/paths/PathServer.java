package io.tailwatch.paths;

import io.tailwatch.roads.distance.Plane;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Answers regions' requests for one shard's paths. An answer depends only on the request and the sealed positions, so
 * any replica gives the same bytes, as often as it is asked. Drafts can differ, but any replica can amend any of
 * them. Thread-safe.
 */
public final class PathServer {
    private record Reader(long id, int server) {}

    /**
     * A share's slots in order of vehicle id, which is the order of the reader's roster.
     *
     * @param positions the {@link Edition} of the share's tick
     */
    private record Members(Share share, int positions, int[] slots, long digest) {
        static Members none(Share share) {
            return new Members(share, 0, new int[0], 0);
        }
    }

    private static final int MAX_READERS = 4096;
    private static final int RECENT_TICKS = 4;

    private final PositionTable table;
    private final Window window;
    private final Ownership ownership;

    /** Both ends of each reader's last request: its next one starts from one of them. */
    private final Map<Reader, List<Members>> lastAsked = new ConcurrentHashMap<>();

    private final Memo<Edition, char[]> stepCodes = new Memo<>(RECENT_TICKS);
    private final Memo<Edition, Stragglers> stragglers = new Memo<>(RECENT_TICKS);
    private final AtomicLong newestServed = new AtomicLong(Long.MIN_VALUE);

    public PathServer(PositionTable table, Window window, Plane plane) {
        this.table = table;
        this.window = window;
        ownership = new Ownership(window, plane);
    }

    /**
     * Answers a {@link PathRoster#request}. The wanted tick must be sealed.
     *
     * @throws PositionTable.ExpiredException unless the held and the wanted tick both have their 2W - 1 ticks
     */
    public byte[] answer(byte[] request) {
        return answer(PathRequest.decode(request), false);
    }

    /**
     * The same for a request that {@link PathRoster#takesDraft takes a draft}, and a tick that is sealed or that the
     * table {@link PositionTable#canDraft can draft}. A draft is of the positions saved so far.
     */
    public byte[] answerEarly(byte[] request) {
        PathRequest asked = PathRequest.decode(request);
        return answer(asked, asked.takesDraft());
    }

    private byte[] answer(PathRequest asked, boolean early) {
        asked.check(window);
        Share heldShare = asked.held();
        Share want = asked.want();
        Reader reader = new Reader(asked.readerId(), asked.server());
        long first = heldShare == null ? want.tick() : heldShare.tick();
        try (SealedTicks ticks = early ? table.readDraft(first, want.tick()) : table.read(first, want.tick())) {
            List<Members> known = lastAsked.getOrDefault(reader, List.of());
            Members held = heldShare == null ? Members.none(want) : members(ticks, heldShare, known);
            Members now = find(ticks, want, known).orElseGet(() -> {
                int[] slots = heldShare == null ? ownership.slots(ticks, want) : slotsAfter(ticks, held, want);
                return after(held, ticks, want, slots);
            });
            remember(reader, heldShare == null ? List.of(now) : List.of(held, now));
            return (asked.drafted() == PathRequest.NO_DRAFT
                            ? difference(asked, ticks, held, now)
                            : amendment(asked, ticks, now))
                    .encode();
        }
    }

    private PathReply difference(PathRequest asked, SealedTicks ticks, Members held, Members now) {
        RosterChange change = new RosterChange(ticks, held.slots, now.slots);
        long tick = now.share.tick();
        return new PathReply(
                tick,
                now.share.epoch(),
                asked.mapNumber(),
                now.positions,
                ticks.endsInDraft(),
                now.slots.length,
                now.digest,
                change.departures(),
                ticks.vehicles(change.arrivals()),
                asked.held() == null ? 0 : change.arrivalsAmong(ownership.live(ticks, held.share.tick())),
                asked.advances() ? steps(ticks, change, tick) : Steps.NONE,
                Amendments.NONE,
                WindowCodec.writeAll(ticks, change.arrivals(), tick, window.size()));
    }

    private PathReply amendment(PathRequest asked, SealedTicks ticks, Members now) {
        long tick = now.share.tick();
        Edition drafted = new Edition(tick, asked.drafted());
        Stragglers.Change change = drafted.positions() == now.positions
                ? Stragglers.Change.NONE
                : stragglers
                        .get(drafted, () -> new Stragglers(ticks, tick, table.savedAfter(drafted), window))
                        .within(now.slots, ticks.column(tick));
        return new PathReply(
                tick,
                now.share.epoch(),
                asked.mapNumber(),
                now.positions,
                false,
                now.slots.length,
                now.digest,
                new int[0],
                ticks.vehicles(change.arrivals()),
                0,
                Steps.NONE,
                change.amendments(),
                WindowCodec.writeAll(ticks, change.arrivals(), tick, window.size()));
    }

    /**
     * Works out keys before they are asked for, and is best called after each tick's reads. A replica that is answering
     * does so when the last sealed tick ends an epoch. Any other does so once an epoch, in case it has to take over.
     *
     * @param turn spreads that second kind of work over an epoch's ticks: a server's replicas should each pass another
     */
    public void prepare(int turn) {
        forgetExpired();
        long tick = table.sealed();
        boolean answering = newestServed.get() >= tick - 1;
        int dueAt = answering ? window.period() - 1 : turn % Math.max(1, window.period() - 1);
        if (tick < 0 || tick - window.epochOf(tick) != dueAt) {
            return;
        }
        try (SealedTicks ticks = table.read(tick, tick)) {
            ownership.index(ticks, tick, window.epochOf(tick + 1));
        } catch (PositionTable.ExpiredException e) {
            // The tick cannot be served from here, so there is nothing to prepare.
        }
    }

    private Steps steps(SealedTicks ticks, RosterChange change, long tick) {
        Column now = ticks.column(tick);
        char[] codes =
                stepCodes.get(ticks.edition(tick), () -> Steps.codes(ticks.column(tick - 1), now, ticks.slotLimit()));
        return Steps.of(change.staying(), codes, now);
    }

    private Members members(SealedTicks ticks, Share share, List<Members> known) {
        return find(ticks, share, known)
                .orElseGet(() -> after(Members.none(share), ticks, share, ownership.slots(ticks, share)));
    }

    private static Optional<Members> find(SealedTicks ticks, Share share, List<Members> known) {
        int positions = ticks.edition(share.tick()).positions();
        return known.stream()
                .filter(members -> members.positions == positions && members.share.equals(share))
                .findFirst();
    }

    private static Members after(Members before, SealedTicks ticks, Share share, int[] slots) {
        long digest = before.digest + new RosterChange(ticks, before.slots, slots).digestChange();
        return new Members(share, ticks.edition(share.tick()).positions(), slots, digest);
    }

    private int[] slotsAfter(SealedTicks ticks, Members held, Share want) {
        if (!want.sameOwnership(held.share)) {
            return ownership.slots(ticks, want);
        }
        return want.tick() == held.share.tick() ? held.slots : ownership.slotsAfter(ticks, held.slots, want);
    }

    private void remember(Reader reader, List<Members> members) {
        if (lastAsked.size() >= MAX_READERS) {
            lastAsked.clear();
        }
        lastAsked.put(reader, members);
        long tick = members.getLast().share.tick();
        if (newestServed.getAndAccumulate(tick, Math::max) < tick) {
            forgetExpired();
        }
    }

    /** Only frees memory: a request for an expired tick fails before it looks at anything remembered. */
    private void forgetExpired() {
        long from = table.retainedFrom();
        if (from > 0) {
            long firstServable = from + 2L * window.size() - 2;
            lastAsked.values().removeIf(members -> members.getLast().share.tick() < firstServable);
            ownership.forgetBefore(firstServable - window.size());
        }
    }
}
