package io.tailwatch.simulation.clients;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Topic;
import io.tailwatch.model.Schedule;
import io.tailwatch.simulation.clients.Subscriber.Habit;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.world.World;
import java.util.HashSet;
import java.util.Set;

/** All the clients of a run, and what they start at each tick. */
public final class Clients {
    /** Every server streams this small feed, which shows whether it is well. */
    private static final String WATCHED = "watched";

    private static final String BUSY = "busy";

    private final Crew crew;
    private final World world;
    private final Senders senders;
    private final Askers askers;
    private final Set<Integer> watched = new HashSet<>();

    /** The first tick that feeds are read from. */
    private long feedsFrom = Long.MAX_VALUE;

    public Clients(Crew crew, int vehicles) {
        this.crew = crew;
        world = crew.world;
        Fleet fleet = new Fleet(world, SimulatedCluster.ROADS.graph(), vehicles);
        senders = new Senders(crew, fleet);
        askers = new Askers(crew, fleet);
    }

    public void start() {
        if (crew.schedule.manual()) {
            close(crew.firstTick - 1);
        } else {
            begin();
        }
    }

    /** They go on for one more tick, and then only learn the outcomes and results that they are owed. */
    public void finish() {
        crew.lastTick = crew.tick() + 1;
    }

    /** Reads those ticks of a feed again. */
    public static void lookBack(Crew crew, long from, long until) {
        new Subscriber(crew, Topic.ofFeed(BUSY), Habit.RESTLESS, from)
                .until(until)
                .start();
    }

    public void giveUp() {
        for (Object what : crew.unfinished()) {
            crew.record(
                    what instanceof Subscriber subscriber
                            ? subscriber.starved()
                            : new Event.Trouble(world.millis(), "never finished: " + what));
        }
    }

    private void begin() {
        feedsFrom = crew.tick() + 1;
        askers.addStanding(WATCHED, Habit.STEADY);
        askers.addStanding(BUSY, Habit.RESTLESS);
        for (Reuser.Order order : Reuser.Order.values()) {
            new Reuser(crew, askers, BUSY, order).useAgain();
        }
        new Subscriber(crew, Topic.ofFeed(BUSY), Habit.STEADY, feedsFrom).start();
        crew.during(feedsFrom, 0, () -> turn(feedsFrom));
    }

    private void turn(long tick) {
        if (tick > crew.lastTick) {
            return;
        }
        crew.during(tick + 1, 0, () -> turn(tick + 1));
        senders.send(tick);
        for (int server : crew.cluster.ids()) {
            if (watched.add(server)) {
                new Subscriber(crew, Topic.ofFeed(WATCHED), Habit.PINNED, tick).startAt(server);
            }
        }
        if (!crew.isFinishing()) {
            // The others may all be waiting for a server that has lost power.
            crew.during(
                    tick,
                    world.between(0, 1),
                    new Subscriber(crew, Topic.ofFeed(BUSY), Habit.RESTLESS, tick).until(tick)::start);
            crew.during(tick, world.between(0, 1), world.chance(0.6) ? () -> askers.addBrief(BUSY) : askers::audit);
            if (world.chance(0.15)) {
                long from = Math.max(feedsFrom, tick - world.random().nextInt(Schedule.RESUMABLE_TICKS - 2));
                Subscriber lookingBack = new Subscriber(crew, Topic.ofFeed(BUSY), Habit.RESTLESS, from)
                        .until(from + world.random().nextInt(10));
                crew.during(tick, world.between(0, 1), lookingBack::start);
            }
        }
    }

    /** After an outage, one request closes all the ticks that have come due. */
    private void close(long tick) {
        world.at((double) crew.schedule.closeMillis(tick), () -> {
            long due = Math.max(tick, crew.schedule.lastClosedAt(world.millis()));
            crew.insist(server -> server.gateway().close(due), _ -> {}, _ -> {
                if (feedsFrom == Long.MAX_VALUE) {
                    begin();
                }
                // A few more, since a query that is ended still gets its current tick.
                if (due - 3 <= crew.lastTick || !crew.unfinished().isEmpty()) {
                    close(due + 1);
                }
            });
        });
    }
}
