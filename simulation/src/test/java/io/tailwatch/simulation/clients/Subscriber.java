package io.tailwatch.simulation.clients;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.Event.Topic;
import io.tailwatch.gateway.http.request.Id;
import io.tailwatch.gateway.http.request.NamedQuery;
import io.tailwatch.gateway.streams.Sink;
import io.tailwatch.gateway.streams.Streams;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Follows one topic from a tick to its end, over as many connections as that takes. */
final class Subscriber {
    enum Habit {
        /** Stays with a server while it works, as a real client would. */
        STEADY,
        /** Moves to another server every few events. */
        RESTLESS,
        /** Only ever uses one server, so that each server's streams are watched. */
        PINNED
    }

    private static final long LONG_PATIENCE_MILLIS = 10_000;

    private final Crew crew;
    private final World world;
    private final Topic topic;
    private final Habit habit;
    private final long firstTick;
    private long lastTick = Long.MAX_VALUE;
    private OptionalLong addedVersion = OptionalLong.empty();
    private long nextTick;
    private int server;
    private Crew.Job job;

    Subscriber(Crew crew, Topic topic, Habit habit, long firstTick) {
        this.crew = crew;
        this.topic = topic;
        this.habit = habit;
        this.firstTick = firstTick;
        world = crew.world;
        nextTick = firstTick;
    }

    Subscriber until(long tick) {
        lastTick = tick;
        return this;
    }

    /** For an id that is used again. It names that version until it has a last event to name. */
    Subscriber knowing(long version) {
        addedVersion = OptionalLong.of(version);
        return this;
    }

    void start() {
        startAt(crew.anyServer());
    }

    void startAt(int first) {
        server = first;
        job = crew.begin(this);
        connect();
    }

    Event starved() {
        return new Event.Starved(topic, nextTick);
    }

    private boolean wantsMore() {
        return nextTick <= Math.min(lastTick, crew.lastTick)
                && (habit != Habit.PINNED || crew.cluster.ids().contains(server));
    }

    private void connect() {
        if (wantsMore()) {
            Connection connection = new Connection();
            crew.call(
                    server, habit == Habit.STEADY ? 1000 : Crew.TIMEOUT_MILLIS, connection::serve, connection::opened);
        } else {
            job.end();
        }
    }

    private void move(double waitMillis) {
        server = habit == Habit.PINNED ? server : crew.anyServer();
        world.after(waitMillis, this::connect);
    }

    /** Both ends of one HTTP response. */
    private final class Connection implements Sink {
        private final long number = ++crew.streams;
        private final long from = nextTick;
        private final boolean resumes = nextTick != firstTick;
        private final ArrayDeque<Runnable> inFlight = new ArrayDeque<>();
        private int eventsLeft = habit == Habit.RESTLESS ? world.random().nextInt(1, 8) : Integer.MAX_VALUE;
        private SimulatedServer.Running running;
        private Streams.Handle handle;
        private boolean open;
        private boolean closed;
        private long heardMillis;

        CompletableFuture<?> serve(SimulatedServer.Running at) {
            running = at;
            return (topic.wholeFeed()
                            ? at.gateway().followFeed(topic.feed(), from, this)
                            : at.gateway()
                                    .followQuery(
                                            new NamedQuery(new Id(topic.query(), null), addedVersion),
                                            from,
                                            resumes,
                                            this))
                    .thenApply(stream -> {
                        handle = stream.orElse(null);
                        if (closed && handle != null) {
                            handle.left();
                        }
                        return stream.isPresent() ? 200 : 204;
                    });
        }

        void opened(Exchange head) {
            crew.record(new Event.Opened(number, topic, from, habit == Habit.STEADY, head));
            open = head.isOk();
            if (open) {
                heardMillis = world.millis();
                read();
                watch();
            } else if (head.status() == 204 || head.status() == 404) {
                job.end();
            } else {
                hangUp();
                move(world.between(50, 500));
            }
        }

        @Override
        public void write(Write write) {
            running.eventLoop().execute(() -> {
                byte[] bytes = write.begin();
                if (bytes != null && !closed) {
                    transmit(() -> receive(new String(bytes, StandardCharsets.UTF_8)));
                    running.eventLoop().execute(write::finished);
                }
            });
        }

        @Override
        public void keepAlive(byte[] bytes) {}

        @Override
        public void end() {
            running.eventLoop().execute(() -> transmit(() -> close(true)));
        }

        @Override
        public void abort() {
            end();
        }

        private void transmit(Runnable arrival) {
            inFlight.add(arrival);
            world.after(world.between(0.1, 2), this::read);
        }

        private void read() {
            while (open && !inFlight.isEmpty()) {
                inFlight.remove().run();
            }
        }

        private void receive(String events) {
            for (int at = 0; at < events.length() && open; ) {
                int line = events.indexOf('\n', at);
                int end = events.indexOf('\n', line + 1);
                long id = Long.parseLong(events.substring(at + "id: ".length(), line));
                crew.record(new Event.Received(
                        number, world.millis(), id, events.substring(line + "\ndata: ".length(), end)));
                nextTick = id + 1;
                heardMillis = world.millis();
                at = end + 2;
                if (--eventsLeft == 0 || !wantsMore()) {
                    close(false);
                }
            }
        }

        /** A working server sends something by each deadline. One that is already behind gets longer. */
        private void watch() {
            long due = crew.schedule.deadlineMillis(nextTick);
            long limit = habit != Habit.STEADY
                    ? Math.max(due, heardMillis) + LONG_PATIENCE_MILLIS
                    : due > heardMillis ? due + 100 : heardMillis + 3000;
            boolean broken = !running.jvm().isAlive() && running.jvm().host.powered;
            if (broken || world.millis() > limit || !wantsMore()) {
                close(broken);
            } else if (open) {
                world.after(200, this::watch);
            }
        }

        private void close(boolean byServer) {
            if (open) {
                crew.record(new Event.Closed(number, world.millis(), byServer));
                hangUp();
                move(nextTick == from ? 100 : 0);
            }
        }

        private void hangUp() {
            open = false;
            closed = true;
            if (handle != null) {
                running.eventLoop().execute(handle::left);
            }
        }
    }
}
