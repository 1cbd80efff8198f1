package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.StreetLabel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreetNamesTest {
    private static final String TOWN = """
            <osm>
            <node id="1" lat="50" lon="8"/><node id="2" lat="50.002" lon="8"/><node id="3" lat="50.002" lon="8.001"/>
            <node id="4" lat="50.003" lon="8.001"/><node id="8" lat="51" lon="8"/><node id="9" lat="51.001" lon="8"/>
            <way id="1"><nd ref="1"/><nd ref="2"/><tag k="highway" v="residential"/><tag k="name" v="&quot;西大街&quot;, 1;&#10;x"/></way>
            <way id="2"><nd ref="2"/><nd ref="3"/><tag k="highway" v="primary"/><tag k="ref" v="B 9"/></way>
            <way id="3"><nd ref="3"/><nd ref="4"/><tag k="highway" v="service"/></way>
            <way id="4"><nd ref="8"/><nd ref="9"/><tag k="highway" v="primary"/><tag k="name" v="Island"/></way>
            </osm>""";

    @Test
    void anImportLabelsItsNamedRoadsAndTheFingerprintIgnoresThat(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("town.osm"), TOWN);
        Run.succeeding(folder, "graph import @/town.osm --out @/g");
        Path graph = folder.resolve("g");

        List<StreetLabel> labels = new ArrayList<>();
        StreetLabel.read(graph, labels::add);
        assertThat(labels)
                .containsExactly(
                        new StreetLabel("B 9", 50.002, 8.0005, 90),
                        new StreetLabel("\"西大街\", 1; x", 50.0005, 8, 0),
                        new StreetLabel("\"西大街\", 1; x", 50.0015, 8, 0));

        String fingerprint = GraphFolder.fingerprint(graph);
        Files.delete(graph.resolve("streets.csv"));
        assertThat(GraphFolder.fingerprint(graph)).isEqualTo(fingerprint);
    }
}
