package io.tailwatch.gateway.http.queries;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.http.access.AuditLog;
import io.tailwatch.gateway.http.access.AuditedRequest;
import io.tailwatch.gateway.http.queries.QueryParser.Entry;
import io.tailwatch.gateway.http.queries.QueryParser.Invalid;
import io.tailwatch.gateway.http.queries.QueryParser.Valid;
import io.tailwatch.gateway.http.request.Bodies;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Id;
import io.tailwatch.gateway.http.request.Ownership;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.AsOf;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LargeIds;
import io.tailwatch.runtime.Priority;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Changes that the cluster orders by their callers' times, and the feeds' floors under those times. */
public final class ChangeRoutes {
    /** One whose id could not be read has none. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Receipt(
            @Nullable Long query,
            @Nullable String queryText,
            @Nullable String queryName,
            ChangeOutcome outcome,
            @Nullable String detail,
            @Nullable Long firstTick,
            @Nullable Long lastTick,
            @Nullable Long addedVersion) {
        static Receipt of(Change change, ChangeReceipt receipt) {
            return new Receipt(
                    change.id(),
                    LargeIds.text(change.id()),
                    change.name(),
                    receipt.outcome(),
                    receipt.detail(),
                    receipt.firstTick(),
                    receipt.lastTick(),
                    receipt.addedVersion());
        }

        static Receipt of(Invalid entry) {
            Id id = entry.id();
            Long number = id == null ? null : id.number();
            String name = id == null ? null : id.name();
            return new Receipt(
                    number, LargeIds.text(number), name, ChangeOutcome.INVALID, entry.detail(), null, null, null);
        }
    }

    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record Floor(@Nullable String asOf) {}

    private final GatewayParts parts;
    private final QueryBook book;
    private final Bodies bodies;
    private final Ownership ownership;

    public ChangeRoutes(GatewayParts parts, Bodies bodies) {
        this.parts = parts;
        this.bodies = bodies;
        book = parts.book();
        ownership = new Ownership(parts);
    }

    public CompletableFuture<?> post(RoutingContext request) {
        return bodies.read(request, QueryRoutes.MAX_BYTES, (json, _) -> {
            Refusal.requireMajority(parts.liveness());
            Executor executor = bodies.executor(json.length > QueryRoutes.SMALL_BYTES, Priority.BACKGROUND);
            return CompletableFuture.supplyAsync(
                            () -> QueryParser.readChanges(json).stream()
                                    .map(this::checked)
                                    .toList(),
                            executor)
                    .thenCompose(entries -> apply(request, changesOf(entries), book::apply)
                            .thenApplyAsync(receipts -> Json.write(inOrder(entries, receipts)), executor));
        });
    }

    /** A {@code DELETE} with a time. It succeeds also if it finds no query, since it then turns away an older start. */
    CompletableFuture<Receipt> end(RoutingContext request, Id id, long asOf, long unchangedSince) {
        Change end = new Change(id.number(), id.name(), QueryBook.ANY_FEED, asOf, null);
        return apply(request, List.of(end), _ -> book.apply(end, unchangedSince).thenApply(List::of))
                .thenApply(receipts -> {
                    ChangeReceipt receipt = receipts.getFirst();
                    if (receipt.outcome() != ChangeOutcome.APPLIED) {
                        throw new Refusal(status(receipt.outcome()), String.valueOf(receipt.detail()));
                    }
                    return Receipt.of(end, receipt);
                });
    }

    public CompletableFuture<?> raiseFloor(RoutingContext request) {
        String feed = QueryJson.feedName(request.pathParam("feed"));
        return bodies.read(request, QueryRoutes.SMALL_BYTES, (json, _) -> {
            long asOf = QueryParser.readTime(json);
            AuditedRequest.actsOn(request, ApiNames.AS_OF, AsOf.format(asOf));
            Refusal.requireMajority(parts.liveness());
            return ownership
                    .change(() -> book.raiseFloor(feed, asOf))
                    .thenApply(floor -> Json.write(new Floor(AsOf.format(floor))));
        });
    }

    /** To be called after a sync. */
    Object floorOf(String feed) {
        return new Floor(
                book.floor(feed).stream().mapToObj(AsOf::format).findFirst().orElse(null));
    }

    private static int status(ChangeOutcome outcome) {
        return switch (outcome) {
            case APPLIED -> 200;
            case SUPERSEDED, TOO_OLD -> 412;
            case NAME_TAKEN, OTHER_FEED -> 409;
            case FULL -> 429;
            case INVALID -> 400;
        };
    }

    private Entry checked(Entry entry) {
        if (entry instanceof Valid(Change change)) {
            Refusal refusal = QueryTicks.now(parts).refusalOf(change, false);
            if (refusal != null) {
                return new Invalid(new Id(change.id(), change.name()), String.valueOf(refusal.getMessage()));
            }
        }
        return entry;
    }

    private static List<Change> changesOf(List<Entry> entries) {
        return entries.stream()
                .filter(Valid.class::isInstance)
                .map(entry -> ((Valid) entry).change())
                .toList();
    }

    private static List<Receipt> inOrder(List<Entry> entries, List<ChangeReceipt> ofValid) {
        Iterator<ChangeReceipt> receipts = ofValid.iterator();
        List<Receipt> all = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            all.add(
                    switch (entry) {
                        case Valid(Change change) -> Receipt.of(change, receipts.next());
                        case Invalid invalid -> Receipt.of(invalid);
                    });
        }
        return all;
    }

    /** The audit log lists what the request started or ended, or may have. Otherwise repeats could push out all other lines. */
    private CompletableFuture<List<ChangeReceipt>> apply(
            RoutingContext request,
            List<Change> changes,
            Function<List<Change>, CompletableFuture<List<ChangeReceipt>>> applying) {
        if (changes.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        Set<Life> known = changes.stream()
                .map(Change::id)
                .distinct()
                .flatMap(id -> book.lives(id).stream())
                .map(Life::of)
                .collect(Collectors.toSet());
        AuditLog.concernsChanges(request, changes);
        return ownership.change(() -> applying.apply(changes)).thenApply(receipts -> {
            AuditLog.concernsChanges(
                    request,
                    IntStream.range(0, changes.size())
                            .filter(i -> isNews(receipts.get(i), known))
                            .mapToObj(changes::get)
                            .toList());
            return receipts;
        });
    }

    private record Life(long id, long addedVersion, long lastTick) {
        static Life of(StandingQuery standing) {
            return new Life(standing.query().id(), standing.addedVersion(), standing.lastTick());
        }
    }

    private static boolean isNews(ChangeReceipt receipt, Set<Life> known) {
        Long version = receipt.addedVersion();
        long lastTick = Objects.requireNonNullElse(receipt.lastTick(), Query.FOREVER);
        return receipt.outcome() == ChangeOutcome.APPLIED
                && version != null
                && !known.contains(new Life(receipt.query(), version, lastTick));
    }
}
