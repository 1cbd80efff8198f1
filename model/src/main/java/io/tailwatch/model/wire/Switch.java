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

    /** Gives the ids of the graph's edges, each as a little-endian {@code uint32}, in no order. Release 0.6.0 lacks it. */
    public static final String EDGES_PATH = "/v1/log/edges";

    /** Answers every order to force a switch, or to allow that. */
    public static final String NO_FORCE = "a switch can no longer be forced, since that lost acknowledged positions. To"
            + " survive the loss of a site, run one cluster over three, with init --zones. If a standby's owner is gone,"
            + " stop both, run backup --data with the standby's data folders, and found a cluster with init --restore";

    /** Another cluster's addresses go into every view of the control state, and its servers name the rest. */
    public static final int URLS_KEPT = 16;

    /**
     * An operator's wish that a cluster should own the ticks.
     *
     * @param onlyFollow whether to stop at being a standby
     * @param release whether only to end an enlistment that release 0.6.0 left, on the operator's word
     * @param dropOffMap whether it may be whole without the positions on roads that its graph lacks
     */
    public record Order(String cluster, boolean onlyFollow, boolean release, boolean dropOffMap) {}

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
        @JsonProperty("done")
        DONE,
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
     * The answer to a claim.
     *
     * @param tick the first that is the successor's
     */
    public record Limit(long tick) {}

    private Switch() {}
}
