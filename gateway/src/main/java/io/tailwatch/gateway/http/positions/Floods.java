package io.tailwatch.gateway.http.positions;

import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import io.tailwatch.gateway.http.access.Access;
import io.tailwatch.gateway.http.connections.Connections;
import io.tailwatch.gateway.http.request.Bodies;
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

    /** Where a request comes from. It holds for all that have its connection and head. */
    static final class Source {
        private final Program program;
        private final Attribute<Standing> standing;

        Source(RoutingContext context) {
            HttpServerRequest request = context.request();
            Access.Caller caller = Access.callerOf(context);
            standing = Connections.channelOf(request.connection()).attr(STANDING);
            program = new Program(
                    caller == null ? null : caller.token().name(),
                    Objects.hash(
                            request.remoteAddress().hostAddress(),
                            request.getHeader("X-Forwarded-For"),
                            request.getHeader("User-Agent")));
        }
    }

    /** One request, which asks to be let in. */
    private final class Claim {
        private final Source source;
        private final long bytes;
        private final Sender sender;
        private final boolean stranger;

        /** A second sender that is liable for it. */
        private final @Nullable Sender anyNew;

        /** Under the lock. */
        Claim(Source source, long bytes, boolean isStated) {
            this.source = source;
            this.bytes = bytes;
            sender = new Sender(
                    source.program,
                    isStated ? Long.numberOfLeadingZeros(bytes) / 2 : -1,
                    Objects.requireNonNullElse(source.standing.get(), Standing.NEW));
            boolean isNew = !strangers.hasHeard(source.program);
            stranger = strangers.includes(source.program, bytes, nanos.getAsLong());
            anyNew = stranger && isNew ? sender.anyNewOfItsToken() : null;
        }

        private List<Debt> debts() {
            return anyNew == null ? List.of(debtOf(sender)) : List.of(debtOf(sender), debtOf(anyNew));
        }

        /** The debt whose first outcome it must wait for. */
        Optional<Debt> trial() {
            return stranger ? debts().stream().filter(Debt::awaitsFirstOutcome).findFirst() : Optional.empty();
        }

        @Nullable
        Pass pass() {
            synchronized (Floods.this) {
                List<Debt> charged = debts();
                // What other new senders have under way counts against this one only once they have wasted much.
                if (charged.getFirst().isTooHigh(stranger) || charged.getLast().isTooHigh(false)) {
                    return null;
                }
                for (Debt debt : charged) {
                    debt.bytesInFlight += bytes;
                }
                return new Pass((anyNew == null ? sender : anyNew).program, charged, source.standing, bytes, stranger);
            }
        }
    }

    /** Gives null if the request is to be refused, or to wait. */
    synchronized @Nullable Pass admitAtOnce(Source source, int bytes) {
        Claim claim = new Claim(source, bytes, true);
        return claim.trial().isEmpty() ? claim.pass() : null;
    }

    /** Gives null if the request is to be refused. It completes on the request's event loop, nearly always at once. */
    CompletableFuture<@Nullable Pass> admit(RoutingContext context, Source source) {
        HttpServerRequest request = context.request();
        String length = request.getHeader("Content-Length");
        long bytes = length == null ? UNSTATED_BYTES : Math.min(Long.parseLong(length), Integer.MAX_VALUE);
        Claim claim;
        CompletableFuture<Boolean> firstOutcome;
        synchronized (this) {
            claim = new Claim(source, bytes, length != null);
            Optional<Debt> onTrial = claim.trial();
            if (onTrial.isEmpty()) {
                return CompletableFuture.completedFuture(claim.pass());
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
                            return claim.pass();
                        },
                        task -> eventLoop.runOnContext(_ -> task.run()));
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
        private boolean hasJoined;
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

        /** For a body whose tick is not open, before the rest is decoded. It may throw a refusal. Only the first call counts. */
        void joinBacklog() {
            synchronized (Floods.this) {
                if (!hasJoined) {
                    hasJoined = true;
                    backlog = backlogs.admit(program, bytes, nanos.getAsLong());
                }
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
