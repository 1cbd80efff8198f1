package io.tailwatch.roads.osm;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.roads.EdgeIds;
import io.tailwatch.roads.RoadGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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
        "barrier=gate locked=yes access=private, true",
        "barrier=bus_trap motorcar=no psv=yes, true",
        "barrier=sump_buster psv=yes, true",
        "barrier=cycle_barrier access=yes, true",
        "barrier=kissing_gate access=permissive, true",
        "barrier=wall access=private, true",
        "barrier=bollard access=unknown, true",
        "barrier=bollard bollard=fixed access=yes, true",
        "barrier=bollard;block, true",
        "barrier=fence;stile, true",
        "barrier=city_wall, true",
        "barrier=tank_trap, true",
        "barrier=wicket_gate access=yes, true",
        "barrier=bus_trap motor_vehicle=psv, true",
        "barrier=bus_trap motor_vehicle=psv;emergency, true",
        "barrier=bus_trap motor_vehicle=no motor_vehicle:conditional=psv@(06:00-23:00), true",
        "barrier=fence;, true",
        "barrier=;, false",
        "barrier=gate;cattle_grid, false",
        "barrier=gate;stile, false",
        "barrier=bollard psv=yes, false",
        "barrier=gate access=unknown, false",
        "barrier=gate access=private, false",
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

    /** A square of streets with a bollard at node 2, and more. */
    private static RoadGraph square(Path folder, String more) throws IOException {
        return OsmImport.read(Files.writeString(folder.resolve("square.osm"), """
                <osm>
                <node id="1" lat="50" lon="8"/><node id="2" lat="50" lon="8.001"><tag k="barrier" v="bollard"/></node>
                <node id="3" lat="50.001" lon="8.001"/><node id="4" lat="50.001" lon="8"/>
                <way id="1"><nd ref="1"/><nd ref="2"/><nd ref="3"/><nd ref="4"/><nd ref="1"/><tag k="highway" v="primary"/></way>
                MORE</osm>""".replace("MORE", more)))
                .graph();
    }

    private static String street(int from, double lat, double lon, int to) {
        return "<node id='9' lat='%s' lon='%s'/><way id='2'><nd ref='%d'/><nd ref='9'/><nd ref='%d'/><tag k='highway' v='service'/></way>"
                .formatted(lat, lon, from, to);
    }

    @Test
    void aBarrierOnAJunctionCutsTheSideRoadThoughTheMainRoadBends(@TempDir Path folder) throws IOException {
        RoadGraph graph = square(folder, street(2, 50, 8.002, 3));

        int junction = IntStream.range(0, graph.nodeCount())
                .filter(node -> graph.nodeId(node) == 2)
                .findFirst()
                .orElseThrow();
        assertThat(IntStream.range(graph.firstArc(junction), graph.firstArc(junction + 1))
                        .mapToObj(arc -> graph.nodeId(graph.arcHead(arc))))
                .containsExactlyInAnyOrder(1L, 3L);
    }

    @ParameterizedTest
    @CsvSource({"50.02, 8", "49.98, 8", "50, 8.02", "50, 7.98", "50.02, 8.02", "49.98, 7.98"})
    void roadsAtABarrierKeepTheirIdsWhateverElseIsBuilt(double lat, double lon, @TempDir Path folder)
            throws IOException {
        new EdgeIds(square(folder, ""), null).write(folder);

        assertThat(new EdgeIds(square(folder, street(4, lat, lon, 9)), folder).changes())
                .startsWith("Kept 4 edge ids, retired 0");
    }

    @Test
    void andWhenItIsPutUp(@TempDir Path folder) throws IOException {
        RoadGraph cut = square(folder, "");
        Path file = folder.resolve("square.osm");
        Files.writeString(file, Files.readString(file).replace("barrier", "amenity"));
        new EdgeIds(OsmImport.read(file).graph(), null).write(folder);

        assertThat(new EdgeIds(cut, folder).changes()).startsWith("Kept 4 edge ids, retired 0");
    }
}
