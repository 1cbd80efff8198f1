package io.tailwatch.transport;

/** The version of a {@link MemberList} ranks it by its history's last restore or accepted loss, and then by its last resume. */
public final class ListVersion {
    /** Room for 34 years of seconds. */
    private static final int RESUME_BITS = 30;

    /** Versions below this are the time of a resume in milliseconds, or a count. */
    private static final long LEAST_WITH_BREAK = 1L << 50;

    private ListVersion() {}

    public static long of(long brokenAtMillis, long resumedAtMillis) {
        long brokenAt = brokenAtMillis / 1_000;
        return brokenAt == 0
                ? resumedAtMillis
                : (brokenAt << RESUME_BITS) + Math.clamp(resumedAtMillis / 1_000 - brokenAt, 0, (1 << RESUME_BITS) - 1);
    }

    public static long brokenAtMillis(long version) {
        return version < LEAST_WITH_BREAK ? 0 : (version >> RESUME_BITS) * 1_000;
    }

    static long resumedAtMillis(long version) {
        return version < LEAST_WITH_BREAK ? version : brokenAtMillis(version) + version % (1 << RESUME_BITS) * 1_000;
    }
}
