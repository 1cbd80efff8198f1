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

    /**
     * An operator's wish that a cluster should own the ticks.
     *
     * @param force whether to take over even if the other cluster does not answer
     * @param onlyFollow whether to stop at being a standby
     */
    public record Order(String cluster, boolean force, boolean onlyFollow) {}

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
        DONE
    }

    /**
     * How far a switch has got.
     *
     * @param tick the first that is to be this cluster's, once there is one
     * @param notice null unless it has taken over by force
     */
    public record Report(
            Stage stage,
            @Nullable Long tick,
            String detail,
            @Nullable Notice notice) {
        public Report(Stage stage, @Nullable Long tick, String detail) {
            this(stage, tick, detail, null);
        }
    }

    /** What makes a cluster that was replaced by force stand down, for anyone who can reach its servers. */
    public record Notice(List<String> urls, Claim claim) {}

    /**
     * A standby's request for its predecessor's ticks.
     *
     * @param urls of the successor's servers
     * @param confirms the limit's tick, when that is near and the successor is whole; null asks for a limit
     * @param forced the tick at which the successor has taken over by force, if it has
     * @param onlyFollows whether it asks only to be known as a standby
     */
    public record Claim(
            String cluster,
            String successor,
            List<String> urls,
            @Nullable Long confirms,
            @Nullable Long forced,
            boolean onlyFollows) {}

    /**
     * The answer to a claim.
     *
     * @param tick the first that is the successor's
     */
    public record Limit(long tick) {}

    private Switch() {}
}
