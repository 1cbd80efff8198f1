package io.tailwatch.simulation.clients;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Purpose;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.simulation.world.World;
import java.util.stream.IntStream;

/** Sends the traffic, odd positions and a probe of each server, and all of them again until their outcome is known. */
final class Senders {
    private static final int PARTS = 3;
    private static final int ODD_POSITIONS = 3;

    private final Crew crew;
    private final World world;
    private final Fleet fleet;

    Senders(Crew crew, Fleet fleet) {
        this.crew = crew;
        this.fleet = fleet;
        world = crew.world;
    }

    void send(long tick) {
        PositionBatch all = fleet.next(tick);
        for (int part = 0; part < PARTS; part++) {
            PositionBatch batch = all.select(
                    IntStream.iterate(part, i -> i < all.size(), i -> i + PARTS).toArray());
            // One part is never sent again once refused, to show that a refusal saved nothing.
            sendAt(tick, world.between(0, 0.9), Purpose.TRAFFIC, batch, part > 0);
            // A position that was lost would by then be refused as late.
            sendAt(tick, world.spread(2, 2 * crew.cluster.config.window()), Purpose.RESEND, batch, false);
        }
        PositionBatch.Builder rivals = new PositionBatch.Builder(tick);
        for (int n = 0; n < ODD_POSITIONS; n++) {
            addOnTopOfAny(rivals, fleet.anyVehicle(), all);
        }
        rivals.add(0, all.edgeIds()[0], Integer.MAX_VALUE);
        sendAt(tick, world.between(0, 0.9), Purpose.ODD, rivals.build(), false);

        double close = (double) crew.schedule.closeMillis(tick) / crew.schedule.tickMillis() - tick;
        sendAt(tick, close + world.between(-0.3, 0.05), Purpose.ODD, shadows(all, tick, 0), false);
        sendAt(tick, close + world.between(0, 3), Purpose.ODD, shadows(all, tick, 1), false);
        if (!crew.schedule.manual()) {
            sendAt(tick, 0.5, Purpose.ODD, shadows(all, tick + world.random().nextInt(1, 5), 2), false);
        }
        for (int server : crew.cluster.ids()) {
            PositionBatch.Builder probe = new PositionBatch.Builder(tick);
            addOnTopOfAny(probe, Fleet.spare(100 + server), all);
            crew.during(tick, world.between(0, 0.9), () -> attempt(Purpose.PROBE, probe.build(), server, false, false));
        }
    }

    /** Spare vehicles on top of others, so that results show whether their positions were saved. */
    private PositionBatch shadows(PositionBatch all, long tick, int group) {
        PositionBatch.Builder shadows = new PositionBatch.Builder(tick);
        for (int n = 0; n < ODD_POSITIONS; n++) {
            addOnTopOfAny(shadows, Fleet.spare(group * ODD_POSITIONS + n), all);
        }
        return shadows.build();
    }

    private void addOnTopOfAny(PositionBatch.Builder batch, long vehicle, PositionBatch all) {
        int place = world.random().nextInt(all.size());
        batch.add(vehicle, all.edgeIds()[place], all.offsetsDm()[place]);
    }

    private void sendAt(long tick, double share, Purpose purpose, PositionBatch batch, boolean insists) {
        if (batch.size() > 0) {
            crew.during(tick, share, () -> {
                if (crew.tick() <= crew.lastTick || tick == crew.lastTick) {
                    attempt(purpose, batch, crew.anyServer(), insists, false);
                }
            });
        }
    }

    /** @param doubtful whether an earlier attempt may have saved all of these */
    private void attempt(Purpose purpose, PositionBatch batch, int server, boolean insists, boolean doubtful) {
        double timeout = purpose == Purpose.TRAFFIC ? 700 : Crew.TIMEOUT_MILLIS;
        crew.call(server, timeout, running -> running.gateway().save(batch), exchange -> {
            crew.record(new Event.Sent(purpose, PositionBatchCodec.encode(batch), exchange));
            Outcome[] outcomes = RecordedReplies.outcomes(exchange, batch.size());
            IntStream.Builder unknown = IntStream.builder();
            IntStream.Builder refused = IntStream.builder();
            for (int i = 0; i < outcomes.length; i++) {
                switch (outcomes[i]) {
                    case UNKNOWN -> unknown.add(i);
                    case UNAVAILABLE, EARLY -> (doubtful ? unknown : refused).add(i);
                    default -> {}
                }
            }
            resend(batch.select(unknown.build().toArray()), insists, true);
            if (insists && world.millis() < crew.schedule.closeMillis(batch.tick())) {
                resend(batch.select(refused.build().toArray()), true, false);
            }
        });
    }

    private void resend(PositionBatch batch, boolean insists, boolean doubtful) {
        if (batch.size() > 0) {
            Crew.Job job = crew.begin("positions of tick " + batch.tick());
            double waited = (double) Math.max(0, world.millis() - crew.schedule.closeMillis(batch.tick()));
            world.after(world.between(20, 200) + Math.min(2000, waited / 3), () -> {
                job.end();
                attempt(Purpose.RESEND, batch, crew.anyServer(), insists, doubtful);
            });
        }
    }
}
