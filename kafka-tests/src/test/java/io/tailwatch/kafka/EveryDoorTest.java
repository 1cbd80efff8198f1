package io.tailwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.CoordinateBatch;
import io.tailwatch.client.CoordinateBatch.Fix;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Names;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import io.tailwatch.tools.recording.Positions;
import io.tailwatch.tools.recording.QueriesFile;
import io.tailwatch.tools.recording.Snapping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Sends each input to a real server over HTTP, from a CSV file, by the sink's reader and by the Java client, as far as each can express
 * it. All use one tick, so a door that puts the vehicle elsewhere than the first gets a conflict.
 */
@Timeout(300)
final class EveryDoorTest {
    private static final long TICK = 1_800_000_000;

    /** 7 m north of the eastbound carriageway, edge 1, and 5 m south of the westbound one, edge 3. */
    private static final double LAT = 0.000063;

    private static final double LON = 10.0063;

    @TempDir
    static Path folder;

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static TailwatchClient client;

    private static RoadGraph graph;

    @BeforeAll
    static void start() throws Exception {
        Path roads = Files.createDirectory(folder.resolve("graph"));
        Files.writeString(
                roads.resolve("nodes.csv"), "id,lat,lon\n1,0,10\n2,0,10.018\n3,0.000108,10.018\n4,0.000108,10\n");
        Files.writeString(
                roads.resolve("edges.csv"),
                "id,from,to,length_m,oneway\n1,1,2,2002,1\n2,2,3,12,0\n3,3,4,2002,1\n4,4,1,12,0\n");
        graph = RoadIndexes.openGraph(roads);
        var settings = new ClusterSettings(1, null, "manual", 1, 3, null, null, null, null);
        cluster = LocalCluster.start(roads, folder.resolve("cluster"), settings, 1);
        client = new TailwatchClient(cluster.clientOptions());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'note':'plain'                        | edge 3
            'bearing':90                          | edge 1
            'heading':90.0                        | edge 1
            'course':'90'                         | edge 1
            'bearingInDegrees':90                 | edge 1
            'Heading (deg)':90                    | edge 1
            'bearing':-1,'cog':90                 | edge 1
            'bearing':90,'course':100             | edge 1
            'bearing':90,'course':270             | invalid
            'bearing':90,'course':270,'speed':0   | edge 3
            'bearing':NaN                         | edge 3
            'bearing':'NORTH'                     | edge 3
            'bearing':'NORTH_EAST'                | edge 3
            'bearing':'#N/A'                      | edge 3
            'bearing':'AIxA'                      | invalid
            'heading':'Iyg='                      | invalid
            'bearing':{'double':90.0}             | invalid
            'course':{'double':90.0}              | invalid
            'bearing':0,'speed':'AA=='            | invalid
            'accuracy':'HIGH'                     | edge 3
            'accuracy':'8 m'                      | edge 3
            'accuracy':'8,5'                      | edge 3
            'accuracy':{'double':8.0}             | edge 3
            'accuracy':NaN                        | edge 3
            'accuracy':'2000,0'                   | invalid
            'accuracy':'2,000'                    | invalid
            'accuracy':'2 km'                     | invalid
            'accuracy':'>500'                     | invalid
            'accuracy':{'double':2000.0}          | invalid
            'accuracy':[2000]                     | invalid
            'gpsAccuracy':'B9A='                  | invalid
            'acc':'2000,0'                        | invalid
            'acc':{'x':1,'y':2}                   | edge 3
            'valid':false                         | invalid
            'valid':{'boolean':false}             | invalid
            'valid':{'boolean':true}              | edge 3
            'fix_quality':'0.00'                  | invalid
            'gps_time':1800000000                 | edge 3
            'pickup_time':1799999400              | edge 3
            'time_in':1799999400                  | edge 3
            'gps_time':1799999400                 | invalid
            'gps_time':1800000600                 | invalid
            'fix_time':'2027-01-15T07:50:00Z'     | invalid
            'fix_time':'2027-01-15T08:00:00'      | invalid
            'ts':{'seconds':1799999400}           | invalid
            'timeInMillis':1799999400000          | invalid
            'time_in_ms':1799999400000            | invalid
            'timestampInSeconds':1799999400       | invalid
            'timeMilliSeconds':1799999400000      | invalid
            'fixedAt':1799999400                  | invalid
            'located_at':1799999400               | invalid
            'vehicle_name':'Blue saloon'          | edge 3
            'edge':1,'offset_m':700               | edge 1
            'edge':1,'offset_m':100               | invalid
            'edge':1.5,'offset_m':700             | invalid
            'lat':91                              | invalid
            """)
    void aFixGetsOneVerdict(String fields, String verdict) throws Exception {
        JsonNode stated = Json.MAPPER
                .reader()
                .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                .readTree("{" + fields.replace('\'', '"') + "}");
        String id = "cab " + Names.number(fields);
        ObjectNode fix = fixOf(id);
        fix.setAll((ObjectNode) stated);

        Map<String, String> verdicts = new LinkedHashMap<>();
        verdicts.put("HTTP", overHttp(id, fix));
        verdicts.put("Kafka", throughKafka(id, fix));
        // In a file only the tick gives a row's time, and a cell holds no object.
        if (!fields.matches(".*([{\\[]|1799999400|1800000600|2027-).*")) {
            verdicts.put("CSV", fromCsv(id, fix));
        }
        if (stated.propertyStream()
                .allMatch(field -> Set.of("bearing", "speed", "lat").contains(field.getKey())
                        && field.getValue().isNumber())) {
            verdicts.put("client", byClient(id, fix));
        }
        assertThat(verdicts).allSatisfy((door, got) -> assertThat(got).as(door).isEqualTo(verdict));
    }

    /** A cell loses its spaces, and is then the id in the third column. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            7                                    | true  |
            007                                  | true  |
            AB 123                               | true  |
            Nan                                  | true  |
            nullo                                | true  |
            B\u00e4r \u2764\ufe0f                | true  |
            null                                 | false |
            NULL                                 | false |
            None                                 | false |
            undefined                            | false |
            <nil>                                | false |
            [object Object]                      | false |
            '#NAME?'                             | false |
            00000000-0000-0000-0000-000000000000 | false |
            ' '                                  | false |
            B\ufffdr                             | false |
            '12 '                                | false | 12
            '13\u00a0'                           | false | 13
            '\u202fcab'                          | false | cab
            '14\u200b'                           | false |
            '\u200e15'                           | false |
            '\ufeff16'                           | false |
            '17\ufe0f'                           | false |
            '18\u3164'                           | false |
            '\u000119'                           | false |
            """)
    void anIdGetsOneVerdict(String id, boolean isSound, String inACell) throws Exception {
        ObjectNode fix = fixOf(id);
        String verdict = isSound ? "edge 3" : "invalid";

        assertThat(overHttp(id, fix)).as("HTTP").isEqualTo(verdict);
        assertThat(throughKafka(id, fix)).as("Kafka").isEqualTo(verdict);
        assertThat(byClient(id, fix)).as("client").isEqualTo(verdict);
        assertThat(inBinary(id)).as("binary").isEqualTo(isSound ? Outcome.ACCEPTED : Outcome.INVALID);
        assertThat(fromCsv(inACell == null ? id : inACell, fix))
                .as("CSV")
                .isEqualTo(inACell == null ? verdict : "edge 3");
        assertThat(List.of(starts(id, "ann"), starts("ride " + Names.number(id), id), startsExcluding(id)))
                .containsOnly(isSound);
        assertThat(isARiderInCsv(id)).isEqualTo(isSound || inACell != null);
    }

    private static ObjectNode fixOf(String id) {
        return Json.MAPPER.createObjectNode().put("vehicle", id).put("lat", LAT).put("lon", LON);
    }

    private static String verdict(String id, Outcome outcome) throws InterruptedException {
        return outcome != Outcome.ACCEPTED
                ? outcome.reason()
                : "edge "
                        + client.request("GET", "/v1/vehicles/" + Names.number(id) + "/path", null)
                                .findValue("edge");
    }

    private static String overHttp(String id, ObjectNode fix) throws InterruptedException {
        ObjectNode batch = Json.MAPPER.createObjectNode().put("tick", TICK);
        batch.putArray("positions").add(fix);
        JsonNode reason = client.request("POST", "/v1/positions", batch).findValue("reason");
        return reason == null ? verdict(id, Outcome.ACCEPTED) : reason.asText();
    }

    private static String throughKafka(String id, ObjectNode fix) throws InterruptedException {
        var settings = new Settings(
                PositionsSink.definition(),
                Map.of(
                        Settings.SERVERS,
                        "http://unused.invalid",
                        Settings.BROKERS,
                        "unused.invalid:9092",
                        "tailwatch.field.device",
                        "vehicle"));
        // As Python writes it.
        byte[] value = fix.deepCopy()
                .put("time", TICK)
                .toString()
                .replace("\"NaN\"", "NaN")
                .getBytes(UTF_8);
        try {
            var record = new SinkRecord("positions", 0, null, null, null, value, 0);
            return send(
                    id, new PositionReader(settings).read(record, Schedule.WALL).coordinates());
        } catch (BadInputException _) {
            return "invalid";
        }
    }

    private static String byClient(String id, ObjectNode fix) throws InterruptedException {
        return send(
                id,
                new Fix(
                        id,
                        fix.get("lat").asDouble(),
                        fix.get("lon").asDouble(),
                        fix.path("bearing").asDouble(Double.NaN),
                        fix.path("speed").asDouble(Double.NaN)));
    }

    private static String send(String id, Fix fix) throws InterruptedException {
        return verdict(
                id, client.send(new CoordinateBatch(TICK, List.of(fix))).join().outcome(0));
    }

    private static Outcome inBinary(String id) {
        var batch = new PositionBatch.Builder(TICK - 1);
        batch.add(id, 3, 10);
        return client.send(batch.build()).join().outcome(0);
    }

    private static String fromCsv(String id, ObjectNode fix) throws IOException, InterruptedException {
        ObjectNode row = fix.deepCopy().put("tick", TICK);
        String text = line(row.propertyStream().map(Map.Entry::getKey))
                + line(row.valueStream().map(JsonNode::asText));
        try (Positions file =
                Positions.open(Files.writeString(folder.resolve("p.csv"), text), graph, Snapping.NEAREST)) {
            PositionBatch batch = file.read(TICK);
            assertThat(batch.vehicles()).containsExactly(Names.number(id));
            return verdict(id, client.send(batch).join().outcome(0));
        } catch (BadInputException _) {
            return "invalid";
        }
    }

    private static String line(Stream<String> cells) {
        return cells.collect(Collectors.joining("\",\"", "\"", "\"\n"));
    }

    private static boolean starts(String query, String rider) throws InterruptedException {
        try {
            client.addQuery(Query.of(query, rider, 1));
            return true;
        } catch (ClientException refusal) {
            assertThat(refusal.status()).isEqualTo(400);
            return false;
        }
    }

    private static boolean startsExcluding(String id) throws InterruptedException {
        Object start = Map.of(
                "query",
                "without " + Names.number(id),
                "rider",
                "ann",
                "exclude",
                List.of(id),
                "as_of",
                "2020-01-01T00:00:00Z");
        JsonNode reply = client.request("POST", "/v1/changes", List.of(start));
        assertThat(reply.findValue("outcome").asText()).isIn("applied", "invalid");
        return reply.findValue("outcome").asText().equals("applied");
    }

    private static boolean isARiderInCsv(String id) throws IOException {
        String text = "query,rider,k,from_tick,until_tick\n" + line(Stream.of("1", id, "1", "0", "9"));
        try {
            return !QueriesFile.read(Files.writeString(folder.resolve("q.csv"), text))
                    .isEmpty();
        } catch (BadInputException _) {
            return false;
        }
    }
}
