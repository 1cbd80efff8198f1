package io.tailwatch.roads.osm;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.roads.RoadGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BarriersTest {
    /** A ring of four nodes with the barrier on it, and a dead end behind another. A cut adds a node. */
    @ParameterizedTest
    @CsvSource({
        "barrier=bollard, true",
        "barrier=block access=no, true",
        "barrier=gate motor_vehicle=no, true",
        "barrier=gate locked=yes, true",
        "barrier=gate, false",
        "barrier=toll_booth, false",
        "barrier=bollard bollard=rising, false",
        "barrier=bollard motorcar=yes, false",
        "barrier=bus_trap taxi=yes, false",
        "highway=crossing, false"
    })
    void aRoadIsCutWhereNoCarPassesUnlessItIsTheOnlyWayIn(String tags, boolean cut, @TempDir Path folder)
            throws IOException {
        String xml = Stream.of(tags.split(" "))
                .map(tag -> "<tag k='" + tag.replace("=", "' v='") + "'/>")
                .collect(Collectors.joining());
        Path file = Files.writeString(folder.resolve("ring.osm"), """
                <osm>
                <node id="1" lat="50" lon="8"/><node id="2" lat="50" lon="8.001">TAGS</node>
                <node id="3" lat="50.001" lon="8.001"/><node id="4" lat="50.001" lon="8"/>
                <node id="5" lat="50.002" lon="8">TAGS</node><node id="6" lat="50.003" lon="8"/>
                <way id="1"><nd ref="1"/><nd ref="2"/><nd ref="3"/><nd ref="4"/><nd ref="1"/><tag k="highway" v="service"/></way>
                <way id="2"><nd ref="4"/><nd ref="5"/><nd ref="6"/><tag k="highway" v="service"/></way>
                </osm>""".replace("TAGS", xml));
        RoadGraph graph = OsmImport.read(file).graph();
        assertThat(graph.edgeCount()).isEqualTo(6);
        assertThat(graph.nodeCount()).isEqualTo(cut ? 7 : 6);
    }
}
