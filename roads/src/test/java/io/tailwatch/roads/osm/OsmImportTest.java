package io.tailwatch.roads.osm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import crosby.binary.Fileformat;
import crosby.binary.Osmformat;
import crosby.binary.file.BlockOutputStream;
import crosby.binary.file.FileBlock;
import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.EdgeIds;
import io.tailwatch.roads.Fix;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OsmImportTest {
    private final Path file;
    private final List<String> strings = new ArrayList<>(List.of(""));
    private final Osmformat.PrimitiveGroup.Builder ways = Osmformat.PrimitiveGroup.newBuilder();

    private final List<Integer> denseTags = new ArrayList<>();

    OsmImportTest(@TempDir Path folder) {
        file = folder.resolve("town.osm.pbf");
    }

    @Test
    void keepsTheLargestPartOfTheCarRoadsWithItsBends() throws IOException {
        way("highway=residential", 1, 2, 2, 3);
        way("highway=service access=no motorcar=yes", 3, 4);
        way("highway=primary oneway=yes", 4, 9, 99);
        way("highway=footway", 4, 5);
        way("highway=service motor_vehicle=no", 4, 6);
        way("highway=service area=yes", 1, 6);
        way("building=yes", 1, 5, 8, 1);
        way("highway=residential", 6, 7);
        save("DenseNodes");

        OsmImport result = OsmImport.read(file);
        RoadGraph graph = result.graph();
        assertThat(IntStream.range(0, graph.nodeCount())
                        .mapToObj(n -> graph.nodeId(n) + " " + graph.lat(n) + " " + graph.lon(n)))
                .containsExactlyInAnyOrder(
                        "1 43.001 7.0", "2 43.002 7.0", "3 43.003 7.0", "4 43.004 7.0", "9 43.009 7.0");
        assertThat(IntStream.range(0, graph.edgeCount()).map(graph::lengthDm))
                .containsExactlyInAnyOrder(1112, 1112, 1112, 5560);
        assertThat(result).isEqualTo(new OsmImport(graph, 3, 1, 1, 2, 1, List.of()));
        assertThat(result.leftOut()).contains("3 ways that cars do not use");
    }

    @ParameterizedTest
    @CsvSource({
        "highway=tertiary motor_vehicle=no taxi=yes, true",
        "highway=service access=no psv=designated, true",
        "highway=pedestrian taxi=yes, true",
        "highway=busway psv=yes, true",
        "highway=residential access=no taxi:conditional=yes@(22:00-06:00), true",
        "highway=residential motor_vehicle:forward=yes motor_vehicle=no, true",
        "highway=residential taxi=no, true",
        "highway=service access=no psv=yes taxi=no, false",
        "highway=service access=no bus=yes, false",
        "highway=service access=no motorcar:conditional=no@wet, false",
        "highway=pedestrian motor_vehicle=destination, true",
        "highway=track motorcar=yes, true",
        "highway=track motor_vehicle=agricultural;forestry, false",
        "highway=track access=yes, false",
        "highway=motorway access=no hov=designated, true",
        "highway=motorway access=no hov=no, false",
        "highway=motorway motor_vehicle=no hov:conditional=designated@(Mo-Fr), true",
        "highway=primary access=no taxi:lanes:forward=|designated, true",
        "highway=primary access=no psv:lanes=no|, false",
        "highway=primary access=no access:lanes=no|yes, true",
        "highway=primary access=no access:backward:conditional=no@(Sa;Su);yes@(Mo), true",
        "highway=primary access=no motorcar:conditional=no@(Sa;Su), false",
        "highway=service access=no car_sharing=yes, true",
        "highway=service access=no hov:minimum=no, false",
        "highway=cycleway motorcar=destination, true",
        "highway=cycleway vehicle=yes, false",
        "highway=footway motor_vehicle=unknown, false",
        "'highway=path motor_vehicle=agricultural,forestry', false",
        "highway=service access=no psv=bus, false",
        "highway=service access=no motorcar=unknown, false",
        "highway=service motor_vehicle:forward=no motor_vehicle:backward=no, false",
        "highway=service motor_vehicle:forward=no, true",
        "highway=service access=unknown, true",
        "highway=primary route=ferry, false",
        "highway=footway, false",
        "highway=busway, false"
    })
    void keepsStreetsThatSomeCarsMayUse(String tags, boolean kept) throws IOException {
        way("highway=residential", 1, 2);
        way(tags, 2, 3);
        save("DenseNodes");
        assertThat(OsmImport.read(file).graph().edgeCount()).isEqualTo(kept ? 2 : 1);
    }

    @Test
    void readsLocationsOnWays() throws IOException {
        way("highway=residential", 1, 20, 21, 22);
        locate(43.001, 7, 43.001, 7.001, 43.002, 7.001, 214.7483647, 214.7483647);
        save("DenseNodes");
        OsmImport result = OsmImport.read(file);
        assertThat(IntStream.range(0, 2).map(result.graph()::lengthDm)).containsExactlyInAnyOrder(813, 1112);
        assertThat(result.cutSegments()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"180, -180", "179.9999999, -179.9999999"})
    void joinsARoadThatIsCutAtTheAntimeridian(double west, double east) throws IOException {
        way("highway=primary", 20, 21);
        locate(66, 179.99, 66, west);
        way("highway=primary", 22, 23, 24);
        locate(66, east, 66, -179.99, 66.001, east);
        save("DenseNodes");
        RoadGraph graph = OsmImport.read(file).graph();
        assertThat(graph.nodeCount()).isEqualTo(5);
        assertThat(IntStream.range(0, graph.edgeCount()).map(graph::lengthDm))
                .containsExactlyInAnyOrder(4523, 0, 4523, 4657);
    }

    /** Puts latitudes and longitudes, in turn, on the last way. */
    @Test
    void cutsARingAtABollardAmongDenseNodes() throws IOException {
        strings.addAll(List.of("highway", "crossing", "barrier", "bollard"));
        denseTags.addAll(List.of(0, 1, 2, 0, 1, 2, 3, 4, 0, 0, 0, 0, 0, 0));
        way("highway=residential", 1, 2, 3, 4, 1);
        save("DenseNodes");
        RoadGraph graph = OsmImport.read(file).graph();
        assertThat(IntStream.range(0, graph.nodeCount()).mapToDouble(graph::lat))
                .containsExactlyInAnyOrder(43.001, 43.002, 43.003, 43.003, 43.004);
    }

    private void locate(double... degrees) {
        Osmformat.Way.Builder way = ways.getWays(ways.getWaysCount() - 1).toBuilder();
        long[] units = Arrays.stream(degrees)
                .mapToLong(value -> Math.round(value * 1e7))
                .toArray();
        for (int i = 0; i < units.length; i += 2) {
            way.addLat(units[i] - (i == 0 ? 0 : units[i - 2])).addLon(units[i + 1] - (i == 0 ? 0 : units[i - 1]));
        }
        ways.setWays(ways.getWaysCount() - 1, way);
    }

    @Test
    void refusesAFileThatIsCutOffAnywhere() throws IOException {
        way("highway=residential", 1, 2);
        save("DenseNodes");
        byte[] whole = Files.readAllBytes(file);
        for (int length = 0; length < whole.length; length++) {
            Files.write(file, Arrays.copyOf(whole, length));
            assertRefused(file.toString());
        }
        assertRefused("cut off");
    }

    @Test
    void saysWhyAFileIsOfNoUse() throws IOException {
        assertRefused("no such file");
        Files.writeString(file, "<?xml version='1.0'?><osm></osm>");
        assertRefused("cannot be read as an OpenStreetMap PBF file");
        way("highway=footway", 1, 2);
        save("DenseNodes");
        assertRefused("no roads that are open to cars");
        save("HistoricalInformation");
        assertRefused("needs the PBF feature HistoricalInformation");
    }

    private void assertRefused(String cause) {
        assertThatThrownBy(() -> OsmImport.read(file))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(cause);
    }

    private void way(String tags, long... nodes) {
        Osmformat.Way.Builder way = Osmformat.Way.newBuilder().setId(ways.getWaysCount() + 1L);
        for (String tag : tags.split(" ", -1)) {
            way.addKeys(strings.size()).addVals(strings.size() + 1);
            strings.addAll(List.of(tag.split("=", 2)));
        }
        for (int i = 0; i < nodes.length; i++) {
            way.addRefs(nodes[i] - (i == 0 ? 0 : nodes[i - 1]));
        }
        ways.addWays(way);
    }

    /** Nodes 1 to 9 run north, a thousandth of a degree apart. The last is not stored densely. */
    private void save(String feature) throws IOException {
        Osmformat.DenseNodes.Builder dense =
                Osmformat.DenseNodes.newBuilder().addId(1).addLat(430_010_000).addLon(70_000_000);
        for (int node = 2; node <= 8; node++) {
            dense.addId(1).addLat(10_000).addLon(0);
        }
        dense.addAllKeysVals(denseTags);
        var plain = Osmformat.Node.newBuilder().setId(9).setLat(430_090_000).setLon(70_000_000);
        var block = Osmformat.PrimitiveBlock.newBuilder()
                .setStringtable(Osmformat.StringTable.newBuilder()
                        .addAllS(strings.stream().map(ByteString::copyFromUtf8).toList()))
                .addPrimitivegroup(Osmformat.PrimitiveGroup.newBuilder().setDense(dense))
                .addPrimitivegroup(Osmformat.PrimitiveGroup.newBuilder().addNodes(plain))
                .addPrimitivegroup(ways);
        var header = Osmformat.HeaderBlock.newBuilder().addRequiredFeatures(feature);
        try (BlockOutputStream out = new BlockOutputStream(Files.newOutputStream(file))) {
            out.write(FileBlock.newInstance("OSMHeader", header.build().toByteString(), null));
            out.write(FileBlock.newInstance("OSMData", block.build().toByteString(), null));
        }
    }

    @Test
    void aBlockThatHoldsMoreThanItSaysIsStillChecked() throws IOException {
        way("highway=residential", 1, 2);
        save("DenseNodes");
        var packed = new ByteArrayOutputStream();
        byte[] header = Osmformat.HeaderBlock.getDefaultInstance().toBuilder()
                .setSource("survey")
                .build()
                .toByteArray();
        try (var out = new DeflaterOutputStream(packed)) {
            out.write(header);
            out.write(header);
        }
        byte[] damaged = packed.toByteArray();
        damaged[damaged.length - 1] ^= 1;
        byte[] blob = Fileformat.Blob.newBuilder()
                .setRawSize(header.length)
                .setZlibData(ByteString.copyFrom(damaged))
                .build()
                .toByteArray();
        byte[] envelope = Fileformat.BlobHeader.newBuilder()
                .setType("OSMHeader")
                .setDatasize(blob.length)
                .build()
                .toByteArray();
        try (var out = new DataOutputStream(Files.newOutputStream(file, StandardOpenOption.APPEND))) {
            out.writeInt(envelope.length);
            out.write(envelope);
            out.write(blob);
        }

        assertThatThrownBy(() -> OsmImport.read(file)).hasMessageContaining("a block is damaged");
    }

    @Test
    void aPlaceOnALongRoadKeepsThatRoadAndNotANearerNode() throws IOException {
        Path xml = Files.writeString(file.resolveSibling("town.osm"), """
                <osm>
                  <node id='1' lat='10' lon='20'/><node id='2' lat='10.004' lon='20'/>
                  <node id='3' lat='10.002' lon='20.0004'/><node id='4' lat='10.002' lon='20.001'/>
                  <way id='1'><nd ref='1'/><nd ref='2'/><tag k='highway' v='road'/></way>
                  <way id='2'><nd ref='3'/><nd ref='4'/><tag k='highway' v='service'/></way>
                </osm>""");
        assertThat(roads(OsmImport.read(xml, new Fix(10.002, 20, Double.NaN)))).containsExactly("10.0 > 10.004: 0");
    }

    @Test
    void readsXmlAsEditorsSaveItAndKeepsTheIslandThatIsAskedFor() throws IOException {
        Path xml = Files.writeString(file.resolveSibling("town.osm"), """
                <osm version='0.6'>
                  <node id='-1' lat='10' lon='20'/><node id='2' lat='10.001' lon='20'><tag k='area' v='yes'/></node>
                  <node id='3' lat='10.002' lon='20'/><node id='4' lat='11' lon='20'/><node id='5' lat='11.002' lon='20'/>
                  <way id='1'><nd ref='2'/><nd ref='-1'/><tag k='highway' v='road'/><tag k='oneway' v='-1'/></way>
                  <way id='2'><nd ref='2'/><nd ref='3'/><tag k='highway' v='road'/></way>
                  <way id='3'><nd ref='5'/><nd ref='4'/><tag k='highway' v='motorway'/></way>
                  <way id='4' action='delete'><nd ref='3'/><nd ref='4'/><tag k='highway' v='road'/></way>
                </osm>""");
        assertThat(roads(OsmImport.read(xml))).containsExactlyInAnyOrder("10.0 > 10.001: 1", "10.001 > 10.002: 0");
        assertThat(roads(OsmImport.read(xml, new Fix(11, 20.01, Double.NaN)))).containsExactly("11.0 > 11.002: -1");
        Files.writeString(xml, Files.readString(xml).replace("</osm>", ""));
        assertThatThrownBy(() -> OsmImport.read(xml)).hasMessageContaining("town.osm, line 8");
    }

    /** As written to a folder and read back, each with its direction. */
    private List<String> roads(OsmImport imported) throws IOException {
        new EdgeIds(imported.graph(), null).write(file.getParent());
        RoadGraph graph = GraphFolder.read(file.getParent());
        return IntStream.range(0, graph.edgeCount())
                .mapToObj(e -> graph.lat(graph.from(e)) + " > " + graph.lat(graph.to(e)) + ": " + graph.oneWay(e))
                .toList();
    }

    @Test
    void namesACompressionThatItLacks() throws IOException {
        byte[] blob = Fileformat.Blob.newBuilder()
                .setRawSize(1)
                .setLz4Data(ByteString.copyFromUtf8("x"))
                .build()
                .toByteArray();
        byte[] header = Fileformat.BlobHeader.newBuilder()
                .setType("OSMHeader")
                .setDatasize(blob.length)
                .build()
                .toByteArray();
        Files.write(
                file,
                ByteBuffer.allocate(4 + header.length + blob.length)
                        .putInt(header.length)
                        .put(header)
                        .put(blob)
                        .array());
        assertRefused("LZ4");
    }
}
