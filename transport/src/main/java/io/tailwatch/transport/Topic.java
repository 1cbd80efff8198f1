package io.tailwatch.transport;

/** The kinds of request between servers. Bulk topics have their own connection, so they never delay the others. */
public enum Topic {
    HEARTBEAT(false),
    REPLICAS(false),
    CONTROL_PROPOSE(false),
    CONTROL_FOLLOW(false),
    CONTROL_SEEN(false),
    REGION_REPORT(false),
    REGION_DONE(false),
    SERVER_STATUS(false),
    SAVE_POSITIONS(false),
    WATERMARK(false),
    REPEAT_POSITIONS(false),
    READ_VEHICLE(false),
    REPLICA_SEEDS(true),
    READ_PATHS(true),
    PROBE(true),
    PROBE_NOTICE(true),
    RESULTS(true),

    ECHO(false),
    DETOUR(false),
    BULK_DETOUR(true),
    RESULT_COPY(true),
    RESULT_COPIED(true),
    CONTROL_SNAPSHOT(true),
    IS_RETIRED(false),
    BRIDGED(false),
    BULK_BRIDGED(true),
    COPY_REPORT(false),
    READ_REMAINS(true);

    private final boolean bulk;

    Topic(boolean bulk) {
        this.bulk = bulk;
    }

    public boolean bulk() {
        return bulk;
    }
}
