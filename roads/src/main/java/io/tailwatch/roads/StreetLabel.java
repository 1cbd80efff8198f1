package io.tailwatch.roads;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.tailwatch.roads.csv.CsvTable;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Consumer;

/**
 * A place where the map may write a street's name. A graph folder may list them, the most important first. No result
 * depends on them, so they are no part of its fingerprint.
 *
 * @param bearing of the street there, in degrees clockwise from north
 */
public record StreetLabel(String name, double lat, double lon, int bearing) {
    static final String FILE = "streets.csv";

    public static void write(List<StreetLabel> labels, Path folder) throws IOException {
        Path part = folder.resolve(FILE + ".part");
        try (CsvWriter out = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(part)) {
            out.writeRecord("lat", "lon", "bearing", "name");
            for (StreetLabel label : labels) {
                out.writeRecord(
                        BigDecimal.valueOf(label.lat).toPlainString(),
                        BigDecimal.valueOf(label.lon).toPlainString(),
                        Integer.toString(label.bearing),
                        label.name);
            }
        }
        GraphFolder.sync(part);
        Files.move(part, folder.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Gives none if the folder has no list. */
    public static void read(Path folder, Consumer<StreetLabel> each) {
        if (!Files.exists(folder.resolve(FILE))) {
            return;
        }
        try (CsvTable table = CsvTable.open(folder.resolve(FILE))) {
            int name = table.column("name");
            int lat = table.column("lat");
            int lon = table.column("lon");
            int bearing = table.column("bearing");
            while (table.next()) {
                each.accept(new StreetLabel(table.text(name), table.latitude(lat), table.decimal(lon, -180, 180), (int)
                        table.integer(bearing, 0, 360)));
            }
        }
    }
}
