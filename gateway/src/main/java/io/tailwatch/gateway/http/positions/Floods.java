package io.tailwatch.gateway.http.positions;

import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import io.tailwatch.gateway.http.access.Access;
import io.tailwatch.gateway.http.connections.Connections;
import io.tailwatch.gateway.http.request.Bodies;
import io.tailwatch.gateway.http.request.Headers;
import io.tailwatch.gateway.http.request.Refusal;
import io.vertx.core.Context;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns a sender away before its body is read, once most of what it sends is refused through its own fault. Each sender
 * has a debt in bytes, which its refused positions raise, and its saved ones and time pay off. So a flood is still read
 * at a trickle, and is served again as soon as it mends.
 * A sender chooses most of what tells it apart, so it is judged alone only while saved positions have earned it credit. The others
 * of a token also share a debt. Thread-safe. See journal/one-senders-flood.md.
 */
final class Floods {
    static final long MOST_DEBT_BYTES = 4 << 20;
    static final long BYTES_FORGIVEN_A_SECOND = 256 << 10;

    /** A fleet that has outgrown the cluster threefold still has its known vehicles saved. */
    private static final int CREDIT = 2;

    /** Above what a large fleet has under way. */
    private static final double MOST_CREDIT_BYTES = 64 << 20;

    /** Once a stranger has sent this much, the rest waits unread for its first outcome. */
    static final int TRIAL_BYTES = 1 << 20;

    private static final int LONGEST_TRIAL_MILLIS = 1000;
    static final int MOST_SENDERS = 4096;
    private static final int UNSTATED_BYTES = 64 << 10;
    private static final AttributeKey<Standing> STANDING = AttributeKey.valueOf("standing");

    /** How a connection's latest positions fared. */
    private enum Standing {
        NEW,
        SAVING,
        WASTING
    }

    /** Senders may share a token or have none, so anything else that tells them apart before the body counts too. */
    private record Sender(Source source, Standing standing) {}

    private record Source(Program program, int sizeClass) {}

    /** The senders of one token that have no credit. Debtors are kept apart, so that a plain flood keeps no newcomer out. */
    private record Pool(@Nullable String token, Kind kind, int sizeClass) {
        enum Kind {
            STRANGERS,
            OTHERS,
            DEBTORS
        }
    }

    /** What is known of a request before its body. */
    private record Head(Sender sender, Attribute<Standing> standing, long bytes, boolean stranger) {}

    private record Program(@Nullable String token, int machineAndAgent) {}

    private static final class Debt {
        double bytes;
        long atNanos;
        long bytesInFlight;
        boolean hasSaved;
        final CompletableFuture<Boolean> firstOutcome = new CompletableFuture<>();

        void add(double owed, int bodyBytes) {
            hasSaved |= owed < 0;
            // Past the limit it owes for one request, so that it is soon seen to have mended.
            bytes = Math.clamp(bytes + owed, 0, MOST_DEBT_BYTES + Math.min(bodyBytes, MOST_DEBT_BYTES / 4.0));
        }

        boolean awaitsFirstOutcome() {
            return !firstOutcome.isDone() && bytesInFlight >= TRIAL_BYTES;
        }

        /** What a doubted sender has under way is taken to be wasted too. */
        boolean isTooHigh(boolean stranger) {
            boolean doubted = owesMuch() || (stranger && !hasSaved);
            return doubted && bytes + (double) bytesInFlight > MOST_DEBT_BYTES;
        }

        boolean owesMuch() {
            return bytes > MOST_DEBT_BYTES / 8.0;
        }
    }

    private final LongSupplier nanos;

    /** The longest unheard first. */
    private final SequencedMap<Sender, Debt> debts = new LinkedHashMap<>(16, 0.75f, true);

    private final Map<Pool, Debt> pools = new HashMap<>();

    /** In bytes, and only of those that have some, so that no flood pushes one out. The longest unheard first. */
    private final SequencedMap<Source, Double> credits = new LinkedHashMap<>(16, 0.75f, true);

    private final Strangers strangers;
    private final Backlogs backlogs = new Backlogs();

    Floods(LongSupplier nanos) {
        this.nanos = nanos;
        strangers = new Strangers(nanos.getAsLong());
    }

    static Refusal refusal() {
        return new Refusal(
                429,
                "this body was not read, since most of this sender's latest positions were refused: too many new"
                        + " vehicles, repeats, conflicts or invalid ones. Or none of its first has been saved yet");
    }

    /** Gives null if the request is to be refused. It completes on the request's event loop, nearly always at once. */
    CompletableFuture<@Nullable Pass> admit(RoutingContext context) {
        HttpServerRequest request = context.request();
        Access.Caller caller = Access.callerOf(context);
        String length = request.getHeader(Headers.CONTENT_LENGTH);
        long bytes = length == null ? UNSTATED_BYTES : Math.min(Long.parseLong(length), Integer.MAX_VALUE);
        Attribute<Standing> standing =
                Connections.channelOf(request.connection()).attr(STANDING);
        var program = new Program(
                caller == null ? null : caller.token().name(),
                Objects.hash(
                        request.remoteAddress().hostAddress(),
                        request.getHeader(Headers.FORWARDED_FOR),
                        request.getHeader(Headers.USER_AGENT)));
        var sender = new Sender(
                new Source(program, length == null ? -1 : Long.numberOfLeadingZeros(bytes) / 2),
                Objects.requireNonNullElse(standing.get(), Standing.NEW));
        Head head;
        CompletableFuture<Boolean> firstOutcome;
        synchronized (this) {
            head = new Head(sender, standing, bytes, strangers.includes(program, bytes, nanos.getAsLong()));
            Optional<Debt> onTrial = head.stranger
                    ? debtsOf(head).stream().filter(Debt::awaitsFirstOutcome).findFirst()
                    : Optional.empty();
            if (onTrial.isEmpty()) {
                return CompletableFuture.completedFuture(pass(head));
            }
            firstOutcome = onTrial.get().firstOutcome;
        }

        request.pause();
        Context eventLoop = context.vertx().getOrCreateContext();
        return firstOutcome
                .completeOnTimeout(false, LONGEST_TRIAL_MILLIS, TimeUnit.MILLISECONDS)
                .<@Nullable Pass>thenApplyAsync(
                        _ -> {
                            if (context.response().closed()) {
                                throw Bodies.cutOff();
                            }
                            return pass(head);
                        },
                        task -> eventLoop.runOnContext(_ -> task.run()));
    }

    private synchronized @Nullable Pass pass(Head head) {
        List<Debt> charged = debtsOf(head);
        // What the others of its pool have under way counts against this one only once they have wasted much.
        if (charged.getFirst().isTooHigh(head.stranger) || charged.getLast().isTooHigh(false)) {
            return null;
        }
        charged.forEach(debt -> debt.bytesInFlight += head.bytes);
        return new Pass(head, charged);
    }

    /** Its own, and its pool's unless its credit covers what it has under way. */
    private List<Debt> debtsOf(Head head) {
        Debt own = forgiven(debts.computeIfAbsent(head.sender, _ -> new Debt()));
        if (debts.size() > MOST_SENDERS) {
            debts.pollFirstEntry();
        }
        boolean isCovered = credits.getOrDefault(head.sender.source, 0.0) > (double) own.bytesInFlight;
        return isCovered ? List.of(own) : List.of(own, poolOf(head, own));
    }

    private Debt poolOf(Head head, Debt own) {
        Source source = head.sender.source;
        Pool pool = own.owesMuch()
                ? new Pool(source.program.token, Pool.Kind.DEBTORS, 0)
                : new Pool(
                        source.program.token, head.stranger ? Pool.Kind.STRANGERS : Pool.Kind.OTHERS, source.sizeClass);
        return forgiven(pools.computeIfAbsent(pool, _ -> new Debt()));
    }

    private Debt forgiven(Debt debt) {
        long now = nanos.getAsLong();
        debt.bytes = leftOf(debt.bytes, now - debt.atNanos);
        debt.atNanos = now;
        return debt;
    }

    private void addCredit(Source source, double bytes) {
        credits.compute(source, (_, had) -> {
            double credit = Math.min(MOST_CREDIT_BYTES, Objects.requireNonNullElse(had, 0.0) + bytes);
            return credit > 0 ? credit : null;
        });
        if (credits.size() > MOST_SENDERS) {
            credits.pollFirstEntry();
        }
    }

    static double leftOf(double debtBytes, long afterNanos) {
        return Math.max(0, debtBytes - (double) Math.max(0, afterNanos) / 1e9 * BYTES_FORGIVEN_A_SECOND);
    }

    /** One request that was let in. */
    final class Pass {
        private final Head head;
        private final List<Debt> charged;
        private final boolean suspect;
        private volatile int bytes;
        private volatile Backlogs.@Nullable Backlog backlog;

        private Pass(Head head, List<Debt> charged) {
            this.head = head;
            this.charged = charged;
            suspect = head.stranger
                    || head.standing.get() == Standing.WASTING
                    || charged.getFirst().owesMuch()
                    || charged.getLast().owesMuch();
        }

        boolean isSuspect() {
            return suspect;
        }

        void unpackedTo(int size) {
            bytes = size;
        }

        /** For a body whose tick is not open, before the rest is decoded. It may throw a refusal. */
        void joinBacklog() {
            synchronized (Floods.this) {
                addCredit(head.sender.source, -bytes);
                backlog = backlogs.admit(backlogsOwner(), bytes, nanos.getAsLong());
            }
        }

        private boolean isPooled() {
            return charged.size() > 1;
        }

        private Program backlogsOwner() {
            Program program = head.sender.source.program;
            return isPooled() ? new Program(program.token, 0) : program;
        }

        /** Whether its answer is to wait for the cores' spare time. */
        boolean yields() {
            return backlog != null;
        }

        /** Takes the shares of its positions that were saved, and that were refused through their sender's fault. */
        void settle(double saved, double wasted) {
            double owed = bytes * (wasted - CREDIT * saved);
            if (owed != 0) {
                head.standing.set(owed > 0 ? Standing.WASTING : Standing.SAVING);
            }
            synchronized (Floods.this) {
                backlogs.pay(backlogsOwner(), CREDIT * saved * bytes);
                addCredit(head.sender.source, -owed);
                Debt own = charged.getFirst();
                if (isPooled()) {
                    // It may have become a debtor since it was let in.
                    poolOf(head, own).add(owed, bytes);
                }
                own.add(owed, bytes);
            }
            charged.forEach(debt -> debt.firstOutcome.complete(true));
        }

        void end() {
            synchronized (Floods.this) {
                charged.forEach(debt -> debt.bytesInFlight -= head.bytes);
                if (backlog != null) {
                    backlog.answered(bytes);
                }
            }
            charged.forEach(debt -> debt.firstOutcome.complete(true));
        }
    }
}
