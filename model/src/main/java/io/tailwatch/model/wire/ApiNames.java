package io.tailwatch.model.wire;

/** The HTTP API's own headers, and some parameters, for servers and clients alike. */
public final class ApiNames {
    public static final String CLUSTER_HEADER = "Tailwatch-Cluster";
    public static final String HISTORY_HEADER = "Tailwatch-History";

    /** Gives {@link LogDescription.Tenure#name}. */
    public static final String TENURE_HEADER = "Tailwatch-Tenure";

    public static final String NOT_OWNER_HEADER = "Tailwatch-Not-Owner";

    /** With {@link #RIDER_HEADER}, whose results a query's stream has. */
    public static final String ADDED_VERSION_HEADER = "Tailwatch-Added-Version";

    public static final String RIDER_HEADER = "Tailwatch-Rider";

    /** Percent-encoded, as a header holds only ASCII. */
    public static final String RIDER_NAME_HEADER = "Tailwatch-Rider-Name";

    /** Where a stream that named no tick begins. A binary one has no ids to say so. */
    public static final String FIRST_TICK_HEADER = "Tailwatch-First-Tick";

    public static final String UNCHANGED_SINCE = "unchanged_since";
    public static final String AS_OF = "as_of";

    /** Beside a query's number in a path. */
    public static final String QUERY_NAME = "query_name";

    private ApiNames() {}
}
