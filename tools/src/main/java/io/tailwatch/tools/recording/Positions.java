package io.tailwatch.tools.recording;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.RoadGraph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A recording's positions, one whole tick at a time, in rising order of tick and otherwise in the file's order. */
public interface Positions extends AutoCloseable {
    /** Leaves room to add a window to any tick, or to turn it into milliseconds. */
    long MAX_TICK = 1L << 50;

    static Positions open(Path file, RoadGraph graph) throws IOException {
        return open(file, graph, Snapping.TRACKS);
    }

    /** Opens a file, as CSV if its name says so, and checks its form from end to end. */
    static Positions open(Path file, RoadGraph graph, Snapping snapping) throws IOException {
        String name = file.toString().toLowerCase(Locale.ROOT);
        if (name.matches(".*\\.(csv|tsv|txt)(\\.gz|\\.bz2)?")) {
            return new CsvPositions(file, graph, snapping);
        }
        if (name.matches(".*\\.(gz|bz2|xz|zst|lz4|zip|parquet|xlsx?|json|jsonl|geojson|gpx|xml)")) {
            throw new BadInputException("%s: %s files are not read as positions; give NAME.csv, NAME.csv.gz or NAME.bin"
                    .formatted(file, name.substring(name.lastIndexOf('.'))));
        }
        return new BinaryPositions(file);
    }

    /** Every tick that the file names, in order. */
    long[] ticks();

    /** How many positions the file holds. */
    long count();

    /** How many of those lack a readable tick or vehicle, and so are invalid without being sent. */
    default long inNoTick() {
        return 0;
    }

    /** The name that holds this number anywhere in the file. */
    default @Nullable String nameOf(long vehicle) {
        return null;
    }

    /** Every name in the file. */
    default Collection<String> names() {
        return List.of();
    }

    /** How many offsets are above 0 but too small to make a decimetre. */
    default long vanishingOffsets() {
        return 0;
    }

    /** What only the file's own text shows of that kind of misreading. */
    default Optional<String> sign(RecordingCheck.Doubt doubt) {
        return Optional.empty();
    }

    /** If the file is an export, which marks each whole tick: the first run of ticks between these that it lacks. */
    default Optional<String> gapIn(long fromTick, long untilTick) {
        return Optional.empty();
    }

    /** The positions of a tick, perhaps none. Ask for rising ticks, and skip none of {@link #ticks}. */
    PositionBatch read(long tick) throws IOException;

    /** Lets {@link #read} start again from the first tick. */
    void rewind() throws IOException;

    /** A sentence on why positions of this file are on no road. */
    default String whyInvalid() {
        return "An edge id is unknown or an offset is off its edge: the recording may be for another graph, or in another unit.";
    }

    @Override
    void close() throws IOException;
}
