package io.tailwatch.cli;

import io.tailwatch.roads.RoadGraph;
import io.tailwatch.tools.recording.Positions;
import io.tailwatch.tools.recording.Snapping;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The files of a recording. */
final class RecordingOptions {
    @Option(names = "--graph", paramLabel = "DIR", required = true, description = "The graph folder.")
    Path graph;

    @Option(
            names = "--positions",
            paramLabel = "FILE",
            required = true,
            description = "positions.bin, or a file ending in .csv.")
    Path positions;

    @Option(names = "--queries", paramLabel = "FILE", required = true, description = "queries.csv.")
    Path queries;

    @Option(
            names = "--snap",
            paramLabel = "HOW",
            description = "How lat and lon go onto roads: by whole tracks (default), or nearest, as a server does.")
    Snapping snapping = Snapping.TRACKS;

    Positions open(RoadGraph roads) throws IOException {
        return Positions.open(positions, roads, snapping);
    }
}
