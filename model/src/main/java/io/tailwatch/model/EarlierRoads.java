package io.tailwatch.model;

import java.nio.file.Path;

/**
 * Releases before 0.4.0 read other roads from OSMnx tables in which a line runs from v to u. Positions are stored by edge
 * index, so the two readings of the same files are two graphs. Their fingerprints differ in the last digit only.
 */
public final class EarlierRoads {
    /** A graph folder that has this file is read as it was then. */
    public static final String MARKER = "roads-of-0.3.0";

    private EarlierRoads() {}

    /** Refuses data of the same files under their other reading. */
    public static void requireSameReading(Path data, String itsFingerprint, String fingerprint) {
        if (!itsFingerprint.equals(fingerprint)
                && itsFingerprint.regionMatches(0, fingerprint, 0, Math.max(31, fingerprint.length() - 1))) {
            throw new BadInputException(
                    ("%s holds positions on other roads, since releases before 0.4.0 misread this graph's lines from v to u."
                                    + " For data of such a release, put an empty file named %s in the graph folder, on every"
                                    + " server. For later data, take it out")
                            .formatted(data, MARKER));
        }
    }
}
