package io.tailwatch.faults.load;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.Event.Purpose;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Sends positions: the traffic, odd ones, probes of each server, and all of them again until their outcome is known. */
final class Senders {
    private static final int PARTS = 4;
    private static final int ODD_POSITIONS = 8;
    private static final int PROBES_A_TICK = 4;
    private static final Duration FIRST_TIMEOUT = Duration.ofMillis(700);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final long MAX_BACKOFF_MS = 3000;

    private final LoadContext context;
    private final int window;
    private final SplittableRandom random;
    private final ShiftingTraffic traffic;
    private volatile PositionBatch latest;

    Senders(LoadContext context, int window, ShiftingTraffic traffic, SplittableRandom random) {
        this.context = context;
        this.window = window;
        this.traffic = traffic;
        this.random = random;
        latest = traffic.next(0);
    }

    void sendTraffic() throws InterruptedException {
        for (long tick = context.currentTick() + 1; tick <= context.lastTick(); tick++) {
            PositionBatch all = traffic.next(tick);
            latest = all;
            context.sleepUntil(tick, 0);
            int parts = Math.max(PARTS, Math.ceilDiv(all.size(), PositionBatch.MAX_SIZE));
            for (int part = 0; part < parts; part++) {
                int first = part;
                // Every so many, so that each part has riders in it.
                PositionBatch batch = all.select(IntStream.iterate(first, i -> i < all.size(), i -> i + parts)
                        .toArray());
                double share = 0.6 * random.nextDouble();
                int auditAfter = random.nextInt(3, Math.max(4, 2 * window - 5));
                // One part is never sent again once refused, to show that a refusal saved nothing.
                context.start(() -> {
                    context.sleepUntil(batch.tick(), share);
                    settle(Purpose.TRAFFIC, batch, context.wire.anyServer(), first > 0);
                    audit(batch, auditAfter);
                });
            }
            sendOddOnes(all);
        }
    }

    /** Sends a batch again long after its tick has closed. A position that was lost would now be refused as late. */
    private void audit(PositionBatch batch, int afterTicks) throws InterruptedException {
        for (long tick = batch.tick(); tick < batch.tick() + afterTicks && tick <= context.lastTick() + 2; tick++) {
            context.sleepUntil(tick + 1, 0.7);
        }
        settle(Purpose.RESEND, batch, context.wire.anyServer(), false);
    }

    private void sendOddOnes(PositionBatch all) {
        long tick = all.tick();
        PositionBatch.Builder rivals = new PositionBatch.Builder(tick);
        for (int n = 0; n < ODD_POSITIONS; n++) {
            // Half of them are among the first vehicles, which are riders.
            int vehicle = random.nextInt(n % 2 == 0 ? all.size() : Math.min(all.size(), 20));
            int place = random.nextInt(all.size());
            rivals.add(all.vehicles()[vehicle], all.edgeIds()[place], all.offsetsDm()[place]);
        }
        rivals.add(all.vehicles()[0], all.edgeIds()[0], Integer.MAX_VALUE);
        sendAt(tick, 0.6 * random.nextDouble(), rivals.build());

        double close = (double) context.schedule.closeMillis(tick) / context.schedule.tickMillis() - tick;
        sendAt(tick, close + random.nextDouble(-0.05, 0.02), shadows(all, tick, 0));
        sendAt(tick, close + random.nextDouble(0.02, 3), shadows(all, tick, 1));
        sendAt(tick, 0.5, shadows(all, tick + random.nextInt(1, 6), 2));
    }

    /** Spare vehicles on top of riders, so that results show whether their positions were saved. */
    private static PositionBatch shadows(PositionBatch all, long tick, int group) {
        PositionBatch.Builder shadows = new PositionBatch.Builder(tick);
        for (int i = 0; i < Math.min(ODD_POSITIONS, all.size()); i++) {
            shadows.add(
                    ShiftingTraffic.spareVehicle((long) group * ODD_POSITIONS + i),
                    all.edgeIds()[i],
                    all.offsetsDm()[i]);
        }
        return shadows.build();
    }

    private void sendAt(long tick, double share, PositionBatch batch) {
        context.start(() -> {
            context.sleepUntil(tick, share);
            settle(Purpose.ODD, batch, context.wire.anyServer(), false);
        });
    }

    /** Offers one server a new position several times a tick, whatever state it is in. */
    void probe(int server) throws InterruptedException {
        for (long tick = context.currentTick() + 1; tick <= context.lastTick(); tick++) {
            for (int n = 0; n < PROBES_A_TICK && context.wire.servers().contains(server); n++) {
                context.sleepUntil(tick, (double) n / PROBES_A_TICK);
                PositionBatch all = latest;
                int place = (server * PROBES_A_TICK + n) % all.size();
                PositionBatch.Builder one = new PositionBatch.Builder(tick);
                long vehicle = ShiftingTraffic.spareVehicle(1000L * (server + 1) + n);
                one.add(vehicle, all.edgeIds()[place], all.offsetsDm()[place]);
                context.start(() -> settle(Purpose.PROBE, one.build(), server, false));
            }
            context.sleepUntil(tick + 1, 0);
        }
    }

    private void settle(Purpose purpose, PositionBatch batch, int server, boolean insist) throws InterruptedException {
        Outcome[] outcomes = send(purpose, batch, server, purpose == Purpose.TRAFFIC ? FIRST_TIMEOUT : TIMEOUT);
        resolve(batch, outcomes, insist);
    }

    /** Sends again what may have been saved until that is known and, if insisting, what was refused while there is time. */
    private void resolve(PositionBatch batch, Outcome[] outcomes, boolean insist) throws InterruptedException {
        boolean[] doubtful = new boolean[batch.size()];
        int[] open = IntStream.range(0, batch.size()).toArray();
        for (long backoffMs = 20; ; backoffMs = Math.min(MAX_BACKOFF_MS, backoffMs * 3 / 2)) {
            boolean inTime = System.currentTimeMillis() < context.schedule.closeMillis(batch.tick());
            IntStream.Builder again = IntStream.builder();
            for (int i = 0; i < open.length; i++) {
                doubtful[open[i]] |= outcomes[i] == Outcome.UNKNOWN;
                boolean undecided = outcomes[i] == Outcome.UNKNOWN
                        || outcomes[i] == Outcome.UNAVAILABLE
                        || outcomes[i] == Outcome.EARLY;
                if (undecided && (doubtful[open[i]] || (insist && inTime))) {
                    again.add(open[i]);
                }
            }
            open = again.build().toArray();
            if (open.length == 0) {
                return;
            }
            Thread.sleep(backoffMs);
            outcomes = send(Purpose.RESEND, batch.select(open), context.wire.anyServer(), TIMEOUT);
        }
    }

    private Outcome[] send(Purpose purpose, PositionBatch batch, int server, Duration timeout)
            throws InterruptedException {
        byte[] bytes = PositionBatchCodec.encode(batch);
        Exchange exchange =
                context.wire.call(server, "POST", "/v1/positions", PositionBatchCodec.MEDIA_TYPE, bytes, timeout);
        context.record(new Event.Sent(purpose, bytes, exchange));
        return RecordedReplies.outcomes(exchange, batch.size());
    }
}
