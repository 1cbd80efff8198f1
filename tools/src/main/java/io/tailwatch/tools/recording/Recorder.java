package io.tailwatch.tools.recording;

import io.tailwatch.model.Metres;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.Ride;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.tools.ProgressBar;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Writes simulated traffic as a recording. */
public final class Recorder {
    /** The forms of a positions file. */
    public enum Format {
        BIN,
        CSV,
        LATLON;

        public String fileName() {
            return this == BIN ? "positions.bin" : "positions.csv";
        }
    }

    private Recorder() {}

    /** Writes ticks 0 up to {@code ticks}, and a query for each ride. */
    public static void write(RoadGraph graph, Traffic traffic, int ticks, int k, Format format, Path folder)
            throws IOException {
        Files.createDirectories(folder);
        List<Query> queries = new ArrayList<>();
        for (Ride ride : traffic.rides(ticks)) {
            queries.add(new Query(
                    queries.size(),
                    ride.rider(),
                    ride.isBrief() ? ride.k() : k,
                    Query.DEFAULT_FEED,
                    List.of(),
                    ride.from(),
                    ride.until()));
        }
        QueriesFile.write(queries, folder.resolve("queries.csv"));
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(folder.resolve(format.fileName())));
                ProgressBar progress = new ProgressBar("Recording", ticks)) {
            if (format != Format.BIN) {
                String header = format == Format.CSV ? "tick,vehicle,edge,offset_m\n" : "tick,vehicle,lat,lon\n";
                out.write(header.getBytes(StandardCharsets.UTF_8));
            }
            for (int tick = 0; tick < ticks; tick++) {
                PositionBatch batch = traffic.next(tick);
                out.write(format == Format.BIN ? PositionBatchCodec.encode(batch) : rows(graph, batch, format));
                progress.at(tick + 1L);
            }
        }
    }

    private static byte[] rows(RoadGraph graph, PositionBatch batch, Format format) {
        StringBuilder rows = new StringBuilder();
        for (int i = 0; i < batch.size(); i++) {
            rows.append(batch.tick()).append(',').append(batch.vehicles()[i]).append(',');
            int offsetDm = batch.offsetsDm()[i];
            if (format == Format.CSV) {
                rows.append(batch.edgeIds()[i]).append(',').append(Metres.format(offsetDm));
            } else {
                int edge = graph.edgeIndex(batch.edgeIds()[i]);
                double share = (double) offsetDm / Math.max(1, graph.lengthDm(edge));
                rows.append(between(graph.lat(graph.from(edge)), graph.lat(graph.to(edge)), share))
                        .append(',')
                        .append(between(graph.lon(graph.from(edge)), graph.lon(graph.to(edge)), share));
            }
            rows.append('\n');
        }
        return rows.toString().getBytes(StandardCharsets.UTF_8);
    }

    /** Degrees to seven places, about a centimetre. */
    private static String between(double from, double to, double share) {
        return BigDecimal.valueOf(Math.round((from + (to - from) * share) * 1e7), 7)
                .toPlainString();
    }
}
