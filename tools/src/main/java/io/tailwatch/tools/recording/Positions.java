package io.tailwatch.tools.recording;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.RoadGraph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;

/** A recording's positions, one whole tick at a time, in rising order of tick and otherwise in the file's order. */
public interface Positions extends AutoCloseable {
    /** Leaves room to add a window to any tick, or to turn it into milliseconds. */
    long MAX_TICK = 1L << 50;

    /** Opens a file, as CSV if its name ends in {@code .csv} or {@code .csv.gz}, and checks its form from end to end. */
    static Positions open(Path file, RoadGraph graph) throws IOException {
        String name = file.toString().toLowerCase(Locale.ROOT);
        boolean csv = name.endsWith(".csv") || name.endsWith(".csv.gz");
        if (!csv && name.endsWith(".gz")) {
            throw new BadInputException(
                    file + ": only a CSV file may be gzipped, as NAME.csv.gz; unpack this one with gunzip");
        }
        return csv ? new CsvPositions(file, graph) : new BinaryPositions(file);
    }

    /** Every tick that the file names, in order. */
    long[] ticks();

    /** How many positions the file holds. */
    long count();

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
