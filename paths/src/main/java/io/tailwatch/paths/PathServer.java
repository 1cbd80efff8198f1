package io.tailwatch.paths;

import io.tailwatch.roads.distance.Plane;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers regions' requests for one shard's paths. An answer depends only on the request and the sealed positions, so
 * any replica gives the same bytes, as often as it is asked. It answers one request at a time, and shares out only the large parts of that.
 */
public final class PathServer {
    private record Reader(long id, int server) {}

    /** A share's slots in order of vehicle id, which is the order of the reader's roster. */
    private record Members(Share share, int[] slots, long digest) {
        static Members none(Share share) {
            return new Members(share, new int[0], 0);
        }
    }

    /** Both ends of a reader's last request, for its next one starts from one of them, and what was sealed then. */
    private record Asked(List<Members> ends, long sealed) {}

    private static final int MAX_READERS = 4096;

    /** A reader that has not asked for this long has gone. If it comes back, its share is worked out again. */
    private static final int REMEMBERED_TICKS = PathRoster.MOST_STEPS;

    /** Enough for the compiler to see what real paths are like, and a few milliseconds' work. */
    private static final int STANDBY_PATHS = 2000;

    private final PositionTable table;
    private final Window window;
    private final Workers workers;
    private final Ownership ownership;
    private final Map<Reader, Asked> lastAsked = new HashMap<>();

    /** The ticks that the last reader stepped through. Others are about to. */
    private final NavigableMap<Long, Column> onHeap = new TreeMap<>();

    private @Nullable Share standbyShare;
    private long forgotAt = -1;

    public PathServer(PositionTable table, Window window, Plane plane) {
        this(table, window, plane, Workers.INLINE);
    }

    public PathServer(PositionTable table, Window window, Plane plane, Workers workers) {
        this.table = table;
        this.window = window;
        this.workers = workers;
        ownership = new Ownership(window, plane, workers);
    }

    /**
     * Answers a {@link PathRoster#request}. The wanted tick must be sealed.
     *
     * @throws PositionTable.ExpiredException unless the held and the wanted tick both have their 2W - 1 ticks
     */
    public byte[] answer(byte[] request) {
        return answer(PathRequest.decode(request));
    }

    /**
     * Serves a sealed tick to a small region that does not exist. Done at every tick, that keeps the epoch's keys and
     * compiled code ready for the day when real regions come here.
     *
     * @throws PositionTable.ExpiredException as {@link #answer} does
     */
    public synchronized void standBy(long tick) {
        long epoch = window.epochOf(tick);
        // Each epoch starts from nothing, so that whole windows are written too.
        Share held = standbyShare != null && standbyShare.tick() == tick - 1 && standbyShare.epoch() == epoch
                ? standbyShare
                : null;
        try (SealedTicks ticks = table.read(tick, tick)) {
            standbyShare = held != null
                    ? new Share(tick, epoch, held.bounds())
                    : ownership.first(ticks, tick, epoch, STANDBY_PATHS);
        }
        answer(new PathRequest(-1, -1, 0, held, standbyShare));
    }

    private synchronized byte[] answer(PathRequest asked) {
        asked.check(window);
        Share heldShare = asked.held();
        Share want = asked.want();
        Reader reader = new Reader(asked.readerId(), asked.server());
        long first = heldShare == null ? want.tick() : heldShare.tick();
        try (SealedTicks ticks = table.read(first, want.tick())) {
            Asked last = lastAsked.get(reader);
            List<Members> known = last == null ? List.of() : last.ends;
            Members held = heldShare == null ? Members.none(want) : members(ticks, heldShare, known);
            Members now = find(want, known).orElseGet(() -> {
                int[] slots = heldShare != null && want.sameOwnership(heldShare)
                        ? ownership.follow(ticks, held.slots, heldShare.tick(), want)
                        : ownership.slots(ticks, want);
                return after(held, ticks, want, slots);
            });
            remember(reader, heldShare == null ? List.of(now) : List.of(held, now));
            return difference(asked, ticks, held, now).encode();
        }
    }

    private PathReply difference(PathRequest asked, SealedTicks ticks, Members held, Members now) {
        long tick = now.share.tick();
        long heldTick = held.share.tick();
        RosterChange leaving =
                new RosterChange(ticks, held.slots, ownership.unbroken(ticks, now.slots, heldTick, tick));
        int[] staying = leaving.staying();
        int[] arrivals = new RosterChange(ticks, staying, now.slots).arrivals();
        boolean onlyNewTrips = asked.steps() == 1 && now.share.sameOwnership(held.share);
        BitSet liveBefore = asked.held() == null ? new BitSet() : ownership.live(ticks, heldTick);
        return new PathReply(
                tick,
                now.share.epoch(),
                asked.mapNumber(),
                now.slots.length,
                now.digest,
                leaving.departures(),
                ticks.vehicles(arrivals),
                (int) Arrays.stream(arrivals).filter(liveBefore::get).count(),
                steps(ticks, staying, heldTick, tick),
                onlyNewTrips
                        ? WindowCodec.writeNewTrips(ticks.column(tick), arrivals, window.size())
                        : WindowCodec.writeAll(ticks, arrivals, tick, window.size(), workers));
    }

    private List<Steps> steps(SealedTicks ticks, int[] slots, long heldTick, long tick) {
        if (tick > heldTick) {
            onHeap.keySet().removeIf(kept -> kept <= heldTick || kept > tick);
        }
        return LongStream.rangeClosed(heldTick + 1, tick)
                .mapToObj(step -> Steps.of(
                        slots,
                        onHeap.computeIfAbsent(step, _ -> ticks.column(step).onHeap())))
                .toList();
    }

    private Members members(SealedTicks ticks, Share share, List<Members> known) {
        return find(share, known)
                .orElseGet(() -> after(Members.none(share), ticks, share, ownership.slots(ticks, share)));
    }

    private static Optional<Members> find(Share share, List<Members> known) {
        return known.stream().filter(members -> members.share.equals(share)).findFirst();
    }

    private static Members after(Members before, SealedTicks ticks, Share share, int[] slots) {
        long digest = before.digest + new RosterChange(ticks, before.slots, slots).digestChange();
        return new Members(share, slots, digest);
    }

    private void remember(Reader reader, List<Members> ends) {
        long sealed = table.sealed();
        if (sealed > forgotAt || lastAsked.size() >= MAX_READERS) {
            boolean all = lastAsked.size() >= MAX_READERS;
            lastAsked.values().removeIf(asked -> all || asked.sealed < sealed - REMEMBERED_TICKS);
            forgotAt = sealed;
        }
        lastAsked.put(reader, new Asked(ends, sealed));
    }
}
