package io.tailwatch.transport;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The work that a server is giving to the others, and why. Each server decides that for itself, and says it with its
 * heartbeats. It stays up meanwhile, and does whatever it is still asked to do.
 */
public record Drain(Cause cause, Set<Work> givenUp) {
    /** Ordinals are part of the wire format. */
    public enum Work {
        /** Of shards and of the control group. */
        LEADS,
        /** And the copies of other regions' new results. */
        REGION,
        CLIENTS,
        REPLICAS
    }

    /** Ordinals are part of the wire format. */
    public enum Cause {
        NONE("is well"),
        STOPPING("is stopping"),
        RETIRING("is retiring"),
        FULL_DISK("is short of disk space"),
        SLOW_DISK("has a far slower disk than the others"),
        SLOW_LINK("has a far slower network than the others"),
        SLOW_CORES("gets far less of its cores than the others"),
        FAILING_DISK("cannot write or read its disk"),
        LEFT_BEHIND("gets no news from the control group"),
        SLOW_LEADS("answers far later than the others"),
        SLOW_REGION("runs far more slowly than the others"),
        NO_ROUTE("cannot reach the cluster that this one follows");

        private final String symptom;

        Cause(String symptom) {
            this.symptom = symptom;
        }

        /** Whether it slows all that the server does. */
        public boolean isUrgent() {
            return this == SLOW_LINK || this == SLOW_CORES || this == LEFT_BEHIND;
        }

        /** Whether it is known only by lateness, which is no reason to move replicas. */
        public boolean isLateness() {
            return this == SLOW_LEADS || this == SLOW_REGION;
        }

        /** Whether it is a fault of the server's own, which no operator asked for. */
        public boolean isSickness() {
            return this != NONE && this != STOPPING && this != RETIRING && this != NO_ROUTE;
        }

        /** Its name in the status and the metrics. */
        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }

        /** Ends a sentence that begins with the server. */
        public String symptom() {
            return symptom;
        }
    }

    /** For {@link Gossip#onAnnouncement}. */
    public static final String SUBJECT = "drain";

    public static final Drain NONE = new Drain(Cause.NONE, Set.of());

    private static final Cause[] CAUSES = Cause.values();
    private static final Work[] WORK = Work.values();

    /** The latest that a server, or this one, has said. */
    public static Drain of(Gossip gossip, int server) {
        return gossip.announced(server, SUBJECT).map(Drain::read).orElse(NONE);
    }

    /** Whether that server is up, and willing to do the work. */
    public static boolean accepts(Liveness liveness, int server, Work work) {
        return liveness.isUp(server) && !of(liveness, server).givesUp(work);
    }

    public boolean givesUp(Work work) {
        return givenUp.contains(work);
    }

    public Drain with(Work work) {
        return new Drain(cause, Stream.concat(givenUp.stream(), Stream.of(work)).collect(Collectors.toSet()));
    }

    public Drain without(Work work) {
        return new Drain(cause, givenUp.stream().filter(other -> other != work).collect(Collectors.toSet()));
    }

    /** Whether the server is too slow to hand its region over, so that the others take it as they would a lost server's. */
    public boolean isUrgent() {
        return cause.isUrgent() && givesUp(Work.REGION);
    }

    @SuppressWarnings("EnumOrdinal")
    public void announce(Gossip gossip) {
        var out = new ByteWriter(8).unsigned(cause.ordinal());
        givenUp.stream().sorted().forEach(work -> out.unsigned(work.ordinal()));
        gossip.announce(SUBJECT, out.toArray());
    }

    private static Drain read(byte[] bytes) {
        var in = new ByteReader(bytes);
        Cause cause = CAUSES[in.unsignedInt()];
        Set<Work> givenUp = EnumSet.noneOf(Work.class);
        while (in.hasMore()) {
            givenUp.add(WORK[in.unsignedInt()]);
        }
        return new Drain(cause, givenUp);
    }
}
