package io.tailwatch.gateway.http.request;

import io.tailwatch.model.wire.Switch;
import io.tailwatch.transport.Member;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Changes to the cluster's membership and tenure. A future that fails with {@code BadInputException} or {@code
 * QueryBook.ChangeException} is answered with the matching HTTP status.
 */
public interface Admin {
    /** Makes this server agree to found the cluster, if it was running at that time. False if the time is yet to come. */
    boolean agreeToFound(Instant at);

    CompletableFuture<Void> addMember(Member member);

    CompletableFuture<Void> retireMember(int id);

    CompletableFuture<Void> setZones(Map<Integer, String> zones);

    CompletableFuture<Void> setReplicas(int count);

    /** Takes the next step towards owning the ticks. */
    CompletableFuture<Switch.Report> advance(Switch.Order order);

    /** Gives the tick at which this cluster is to hand over to that standby. */
    CompletableFuture<Long> answer(Switch.Claim claim);
}
