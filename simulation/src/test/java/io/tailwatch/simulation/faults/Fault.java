package io.tailwatch.simulation.faults;

import java.util.EnumSet;
import java.util.List;

/** What can go wrong. Any number may overlap. */
public enum Fault {
    CRASH,
    /** In a drawn phase of the next tick, however short that is. */
    CRASH_AT_WORK,
    /** The server's connections fall silent instead of breaking. */
    POWER_CUT,
    /** Of most of the servers, or all. */
    BLACKOUT,
    EMPTY_DISK,
    FULL_DISK,
    PAUSE,
    /** Between any two sets of servers, both ways or one. */
    PARTITION,
    /** Between two servers, both ways or one. */
    CUT_LINK,
    DELAYS,
    LOSSES,
    WRONG_CLOCK,
    SLOW_SERVER,
    LAGGING_REPLICAS,
    /** Matching takes far longer than a tick allows, on one server or on all. */
    OVERLOAD,
    /** Every path changes owner, as often as maps can follow each other. */
    FORCED_MAPS,
    ADD_SERVER,
    RETIRE_SERVER,
    /** SIGTERM, and a start once it has exited. */
    STOP,
    /** A restart with a disk and replicas that are slow for a while. */
    SLOW_START,
    SLOW_DISK,
    HUNG_DISK,
    SLOW_LINK,
    SLOW_CORES,
    /** A pause that the monotonic clock leaves out. */
    SUSPEND,
    /** Of the monotonic clock. */
    CLOCK_LEAP,
    /** A zone is cut off. Without zones that is one server. */
    ZONE_CUT,
    ZONE_POWER_CUT,
    /** The server hears nothing of the control log, and is well otherwise. */
    STALE_VIEW,
    /** None of the group's messages passes. */
    SILENT_CONTROL,
    SILENT_SHARD,
    /** A crash, after which the replicas' files are as they were some seconds before. */
    ROLLED_BACK_DISK,
    /** Its replicas stop and cannot be loaded again, on a disk that works. */
    DAMAGED_FILES,
    /** Its replicas stop, though their files are sound. The disk passes some probes meanwhile. */
    DISK_ERRORS;

    /** The rest are drawn only by the seeds for disks. */
    public static List<Fault> usual() {
        return List.copyOf(EnumSet.range(CRASH, ROLLED_BACK_DISK));
    }

    /** Whether it may cost any position or result while it lasts. A crash at work is injected as a crash. */
    boolean disturbs() {
        return switch (this) {
            case WRONG_CLOCK, FORCED_MAPS, ADD_SERVER, RETIRE_SERVER, CRASH_AT_WORK -> false;
            default -> true;
        };
    }
}
