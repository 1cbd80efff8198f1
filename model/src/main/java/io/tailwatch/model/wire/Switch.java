package io.tailwatch.model.wire;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of a switch from one cluster to its standby. Each names its cluster, since an address may lead to either. */
public final class Switch {
    /** Takes an {@link Order} to the cluster that is to own the ticks, and gives a {@link Report}. */
    public static final String PATH = "/v1/switch";

    /** Takes a standby's {@link Claim} to the cluster that it follows, and gives a {@link Limit}. */
    public static final String CLAIM_PATH = "/v1/log/successor";

    /** Takes a standby's {@link Grant} to the cluster that it follows, and gives an {@link Answer}. */
    public static final String GRANT_PATH = "/v1/log/lease";

    /** Another cluster's addresses go into every view of the control state, and its servers name the rest. */
    public static final int URLS_KEPT = 16;

    /**
     * An operator's wish that a cluster should own the ticks.
     *
     * @param force whether to take over even if the other cluster does not answer
     * @param onlyFollow whether to stop at being a standby
     * @param allowForce whether to stop at being a standby that may be forced
     * @param release whether only to end that. An owner does so alone only with {@code force}.
     * @param dropOffMap whether it may be whole without the positions on roads that its graph lacks
     */
    public record Order(
            String cluster,
            boolean force,
            boolean onlyFollow,
            boolean allowForce,
            boolean release,
            boolean dropOffMap) {}

    public enum Stage {
        /** Something is wrong, which may pass. */
        @JsonProperty("stuck")
        STUCK,
        @JsonProperty("starting")
        STARTING,
        @JsonProperty("following")
        FOLLOWING,
        @JsonProperty("handing_over")
        HANDING_OVER,
        /** This very order has taken over without the other cluster. */
        @JsonProperty("forced")
        FORCED,
        @JsonProperty("done")
        DONE,
        @JsonProperty("enlisted")
        ENLISTED,
        @JsonProperty("released")
        RELEASED
    }

    /**
     * How far a switch has got.
     *
     * @param tick the first that is to be this cluster's, once there is one
     */
    public record Report(Stage stage, @Nullable Long tick, String detail) {}

    /**
     * A standby's request for its predecessor's ticks.
     *
     * @param urls of the successor's servers
     * @param confirms the limit's tick, when that is near and the successor is whole; null asks for a limit
     */
    public record Claim(
            String cluster,
            String successor,
            List<String> urls,
            @Nullable Long confirms) {}

    /**
     * A standby's word that it forces no tick up to {@code through}, or with null none at all.
     *
     * @param number of its enlistment
     * @param enlists whether the owner is to begin that enlistment, if it has not
     * @param copied the version through which it has every change of a query, or 0
     */
    public record Grant(
            String cluster,
            String standby,
            List<String> urls,
            long number,
            @Nullable Long through,
            boolean enlists,
            long copied) {}

    /**
     * The owner's reply to a grant.
     *
     * @param objection why it is not bound by that enlistment. Null if it is, or has been released.
     * @param lastChange the version of its newest change of a query
     */
    public record Answer(@Nullable String objection, long lastChange) {
        public Answer(@Nullable String objection) {
            this(objection, 0);
        }
    }

    /**
     * The answer to a claim.
     *
     * @param tick the first that is the successor's
     */
    public record Limit(long tick) {}

    private Switch() {}
}
