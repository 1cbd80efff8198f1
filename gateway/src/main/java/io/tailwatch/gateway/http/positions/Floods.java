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
import java.util.LinkedHashMap;
import java.util.List;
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
 * at a trickle, and is served again as soon as it mends. Thread-safe. See journal/one-senders-flood.md.
 */
final class Floods {
    static final long MOST_DEBT_BYTES = 4 << 20;
    static final long BYTES_FORGIVEN_A_SECOND = 256 << 10;

    /** A fleet that has outgrown the cluster threefold still has its known vehicles saved. */
    private static final int CREDIT = 2;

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
    private record Sender(Program program, int sizeClass, Standing standing) {
        /** A program's first batch counts against this one too, or it could be a new one with each request. */
        Sender anyNewOfItsToken() {
            return new Sender(new Program(program.token, 0), sizeClass, standing);
        }
    }

    private record Program(@Nullable String token, int machineAndAgent) {}

    private static final class Debt {
        double bytes;
        long atNanos;
        long bytesInFlight;
        boolean hasSaved;
        final CompletableFuture<Boolean> firstOutcome = new CompletableFuture<>();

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
                program,
                length == null ? -1 : Long.numberOfLeadingZeros(bytes) / 2,
                Objects.requireNonNullElse(standing.get(), Standing.NEW));
        List<Sender> liable;
        CompletableFuture<Boolean> firstOutcome;
        synchronized (this) {
            boolean isNew = !strangers.hasHeard(program);
            boolean stranger = strangers.includes(program, bytes, nanos.getAsLong());
            liable = stranger && isNew ? List.of(sender, sender.anyNewOfItsToken()) : List.of(sender);
            Optional<Debt> onTrial = stranger
                    ? debtsOf(liable).stream().filter(Debt::awaitsFirstOutcome).findFirst()
                    : Optional.empty();
            if (onTrial.isEmpty()) {
                return CompletableFuture.completedFuture(pass(liable, standing, bytes, stranger));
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
                            return pass(liable, standing, bytes, true);
                        },
                        task -> eventLoop.runOnContext(_ -> task.run()));
    }

    private synchronized @Nullable Pass pass(
            List<Sender> liable, Attribute<Standing> standing, long bytes, boolean stranger) {
        List<Debt> charged = debtsOf(liable);
        // What other new senders have under way counts against this one only once they have wasted much.
        if (charged.getFirst().isTooHigh(stranger) || charged.getLast().isTooHigh(false)) {
            return null;
        }
        charged.forEach(debt -> debt.bytesInFlight += bytes);
        return new Pass(liable.getLast().program, charged, standing, bytes, stranger);
    }

    /** Of one or two. Every request comes this way, so it makes no stream. */
    private List<Debt> debtsOf(List<Sender> liable) {
        Debt first = debtOf(liable.getFirst());
        return liable.size() == 1 ? List.of(first) : List.of(first, debtOf(liable.getLast()));
    }

    private synchronized Debt debtOf(Sender sender) {
        long now = nanos.getAsLong();
        Debt debt = debts.computeIfAbsent(sender, _ -> new Debt());
        debt.bytes = leftOf(debt.bytes, now - debt.atNanos);
        debt.atNanos = now;
        if (debts.size() > MOST_SENDERS) {
            debts.pollFirstEntry();
        }
        return debt;
    }

    static double leftOf(double debtBytes, long afterNanos) {
        return Math.max(0, debtBytes - (double) Math.max(0, afterNanos) / 1e9 * BYTES_FORGIVEN_A_SECOND);
    }

    /** One request that was let in. */
    final class Pass {
        private final Program program;
        private final List<Debt> charged;
        private final Attribute<Standing> standing;
        private final long statedBytes;
        private final boolean suspect;
        private volatile int bytes;
        private volatile Backlogs.@Nullable Backlog backlog;

        private Pass(
                Program program, List<Debt> charged, Attribute<Standing> standing, long statedBytes, boolean stranger) {
            this.program = program;
            this.charged = charged;
            this.standing = standing;
            this.statedBytes = statedBytes;
            suspect = stranger
                    || standing.get() == Standing.WASTING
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
                backlog = backlogs.admit(program, bytes, nanos.getAsLong());
            }
        }

        /** Whether its answer is to wait for the cores' spare time. */
        boolean yields() {
            return backlog != null;
        }

        /** Takes the shares of its positions that were saved, and that were refused through their sender's fault. */
        void settle(double saved, double wasted) {
            double owed = bytes * (wasted - CREDIT * saved);
            if (owed != 0) {
                standing.set(owed > 0 ? Standing.WASTING : Standing.SAVING);
            }
            synchronized (Floods.this) {
                backlogs.pay(program, CREDIT * saved * bytes);
                for (Debt debt : charged) {
                    debt.hasSaved |= owed < 0;
                    // Past the limit it owes for one request, so that it is soon seen to have mended.
                    debt.bytes =
                            Math.clamp(debt.bytes + owed, 0, MOST_DEBT_BYTES + Math.min(bytes, MOST_DEBT_BYTES / 4.0));
                }
            }
            charged.forEach(debt -> debt.firstOutcome.complete(true));
        }

        void end() {
            synchronized (Floods.this) {
                charged.forEach(debt -> debt.bytesInFlight -= statedBytes);
                if (backlog != null) {
                    backlog.answered(bytes);
                }
            }
            charged.forEach(debt -> debt.firstOutcome.complete(true));
        }
    }
}
