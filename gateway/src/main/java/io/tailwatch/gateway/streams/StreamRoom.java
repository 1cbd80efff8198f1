package io.tailwatch.gateway.streams;

import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Zones;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/**
 * Admits new streams only while all of the cluster's would fit after the worst loss that it survives. One that
 * resumes may take the rest. The servers tell each other what they hold with their heartbeats. Any thread may ask.
 */
public final class StreamRoom {
    private static final String SUBJECT = "streams";
    private static final Duration REVIEW = Duration.ofMillis(250);

    /** What another server has told is at most so many reviews old. */
    private static final int REVIEWS_OF_LAG = 4;

    /** @param resumes since the server started */
    private record Told(long most, long places, long resumes) {
        byte[] encode() {
            return new ByteWriter(16)
                    .unsigned(most)
                    .unsigned(places)
                    .unsigned(resumes)
                    .toArray();
        }

        static Told decode(byte[] bytes) {
            ByteReader in = new ByteReader(bytes);
            return new Told(in.unsigned(), in.unsigned(), in.unsigned());
        }
    }

    /**
     * @param places what this server may hold, if the others' streams are as they told
     * @param placesBefore what it held when they may have told it
     * @param rank how many of the others have a lower id
     */
    private record Allowance(long places, int placesBefore, int othersUp, long rank) {}

    private final Streams.Parts parts;
    private final AtomicInteger places;
    private final AtomicLong resumes = new AtomicLong();
    private volatile Allowance allowance = new Allowance(Integer.MAX_VALUE, 0, 0, 0);

    // On the loop.
    private final Queue<Integer> recentPlaces = new ArrayDeque<>();
    private Map<Integer, Told> lastUp = Map.of();

    /** Streams of lost servers that have not resumed yet. New ones must not take their room. */
    private long displaced;

    private long displacedUntilMillis;

    StreamRoom(Streams.Parts parts, AtomicInteger places) {
        this.parts = parts;
        this.places = places;
    }

    /**
     * Call it once.
     *
     * @param most streams that this server can hold
     * @param survived how many servers a shard may lose
     */
    public void begin(int self, int most, IntSupplier survived) {
        Runnable review = () -> review(self, most, survived.getAsInt());
        parts.loop().execute(review);
        parts.loop().every(REVIEW, review);
    }

    /** For how many new streams the cluster has room. The others may have opened as many as this server since they told. */
    public long left() {
        Allowance now = allowance;
        int held = places.get();
        long left = now.places - held - (long) now.othersUp * Math.max(0, held - now.placesBefore);
        // All may be opening one just now, so the last places go to the servers in order of id.
        return left > now.rank ? left : 0;
    }

    public void noteResume() {
        resumes.incrementAndGet();
    }

    private void review(int self, int most, int survived) {
        Liveness liveness = parts.liveness();
        Told own = new Told(most, places.get(), resumes.get());
        liveness.gossip(SUBJECT, own.encode());
        Map<Integer, Told> up = new HashMap<>(Map.of(self, own));
        Map<Integer, Long> limits = new HashMap<>();
        List<Member> members = liveness.counted();
        for (Member member : members) {
            int id = member.id();
            Told told = id == self
                    ? own
                    : liveness.announced(id, SUBJECT).map(Told::decode).orElse(new Told(most, 0, 0));
            limits.put(id, told.most);
            if (liveness.isUp(id)) {
                up.put(id, told);
            }
        }
        countDisplaced(up, members.size());
        recentPlaces.add((int) own.places);
        int before = recentPlaces.size() > REVIEWS_OF_LAG ? recentPlaces.remove() : recentPlaces.element();
        long elsewhere = up.values().stream().mapToLong(Told::places).sum() - own.places;
        long limit = limits.isEmpty() ? most : afterALoss(limits, Zones.of(members), survived);
        long rank = up.keySet().stream().filter(id -> id < self).count();
        allowance = new Allowance(limit - elsewhere - displaced, before, up.size() - 1, rank);
    }

    private void countDisplaced(Map<Integer, Told> up, int members) {
        long now = parts.liveness().nowMillis();
        long change = 0;
        for (var before : lastUp.entrySet()) {
            Told told = up.get(before.getKey());
            if (told == null) {
                change += before.getValue().places;
                displacedUntilMillis =
                        now + Schedule.RESUMABLE_TICKS * parts.schedule().tickMillis();
            } else {
                change -= Math.max(0, told.resumes - before.getValue().resumes);
            }
        }
        // One that comes back still holds, or has been given again, what it tells.
        for (var back : up.entrySet()) {
            change -= lastUp.containsKey(back.getKey()) ? 0 : back.getValue().places;
        }
        // With all servers back, the room that is kept for a loss is there for any that have yet to resume.
        displaced = now > displacedUntilMillis || up.size() >= members ? 0 : Math.max(0, displaced + change);
        lastUp = up;
    }

    /** A loss that leaves no majority ends every stream, so it needs no room. */
    private static long afterALoss(Map<Integer, Long> limits, Zones zones, int survived) {
        long lost = limits.values().stream()
                .sorted(Comparator.reverseOrder())
                .limit(Math.min(survived, (limits.size() - 1) / 2))
                .mapToLong(Long::longValue)
                .sum();
        Map<String, Long> byZone = new HashMap<>();
        limits.forEach((server, most) -> byZone.merge(zones.nameOf(server), most, Long::sum));
        var sums = byZone.values().stream().mapToLong(Long::longValue).summaryStatistics();
        return sums.getSum() - Math.max(lost, zones.leaveAMajority(limits.keySet()) ? sums.getMax() : 0);
    }
}
