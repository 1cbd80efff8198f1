package io.tailwatch.gateway.http.positions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.gateway.http.TestGateway.Reply;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.log.PositionLog;
import io.tailwatch.model.Names;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.testkit.Clashes;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NamedPositionsTest {
    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.WALL);

    private Reply postJson(String... vehicles) {
        List<String> positions = Arrays.stream(vehicles)
                .map(one -> "{" + one + ",'edge':17,'offset_m':1}")
                .toList();
        return api.send("POST", "/v1/positions", "{'tick':1,'positions':" + positions + "}");
    }

    private Reply postNamed(byte[] body) {
        return api.sendAsync("POST", "/v1/positions", body, "Content-Type", PositionBatchCodec.NAMED_MEDIA_TYPE)
                .join();
    }

    private static PositionBatch batchOf(long tick, String... vehicles) {
        PositionBatch.Builder batch = new PositionBatch.Builder(tick);
        Arrays.stream(vehicles).forEach(vehicle -> batch.add(vehicle, 17, 10));
        return batch.build();
    }

    private JsonNode pathOf(String id) {
        return api.get("/v1/vehicles/" + URLEncoder.encode(id, UTF_8).replace("+", "%20") + "/path")
                .json()
                .get("positions");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"cab-7", "007", "5.0", "-5", "5 5", "9223372036854775808", "B\u00e4r/7 %41+?#<b>\ud83d\ude95"})
    void aNameIsOneVehicleInJsonInBinaryAndInAPath(String name) {
        postJson("'vehicle':'" + name + "'", "'vehicle':'6'").assertJson("{'tick':1,'accepted':2,'rejected':[]}");
        postNamed(PositionBatchCodec.encodeNamed(batchOf(2, "6", name)))
                .assertJson("{'tick':2,'accepted':2,'rejected':[]}");

        assertThat(api.cluster.saved).containsOnlyKeys(6L, Names.number(name));
        assertThat(api.cluster.vehicleNames)
                .containsOnlyKeys(Names.number(name))
                .containsValue(name);
        assertThat(pathOf(name)).hasSize(2).isEqualTo(pathOf(Long.toString(Names.number(name))));
    }

    @Test
    void theLaterOfTwoNamesWithOneNumberIsRefusedAndLearnsNothingOfTheOther() {
        String first = Clashes.ONE.first();
        String second = Clashes.ONE.second();

        for (Reply reply : List.of(
                postJson("'vehicle':'" + first + "'", "'vehicle':'" + second + "'"),
                postNamed(PositionBatchCodec.encodeNamed(batchOf(2, first, second))))) {
            assertThat(reply.body())
                    .contains("\"accepted\":1", "\"index\":1", "invalid", PositionLog.NAME_TAKEN_CAUSE)
                    .doesNotContain(first);
        }
        assertThat(pathOf(first)).hasSize(2);
        assertThat(pathOf(second)).isEmpty();
    }

    /** N is the number of "cab". */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'vehicle':N,'vehicle_name':'cab'                          |
            'vehicle':ROUNDED,'vehicle_text':'N','vehicle_name':'cab' |
            'vehicle':ROUNDED,'vehicle_name':'cab'                    |
            'vehicle':'cab','vehicle_text':'N','vehicle_name':'cab'   |
            'vehicle':'cab','vehicle_name':''                         |
            'vehicle':'','vehicle_name':'cab'                         |
            'vehicle':N,'vehicle_name':'van'                          | is another id
            'vehicle':'cab','vehicle_name':'van'                      |
            'vehicle':'null','vehicle_name':'cab'                     | when they have no id
            'vehicle':'cab','vehicle_text':'5'                        | vehicle_text is 5
            'vehicle':'LONG'                                          | at most 256 characters
            'vehicle':'half \\ud83d'                                  | unpaired surrogate
            'vehicle':true                                            | vehicle must be
            'vehicle':{'id':'cab'}                                    | vehicle must be
            'vehicle':' '                                             | vehicle is missing
            """)
    void theFormsOfAnIdMustAgree(String fields, @Nullable String cause) {
        long number = Names.number("cab");
        Reply reply = postJson(fields.replace("ROUNDED", Double.toString((double) number))
                .replace("LONG", "x".repeat(257))
                .replace("N", Long.toString(number)));

        assertThat(reply.body()).contains(cause == null ? "\"accepted\":1" : cause);
        assertThat(api.cluster.saved.keySet()).isEqualTo(api.cluster.vehicleNames.keySet());
        assertThat(api.cluster.vehicleNames.get(number)).isEqualTo(cause == null ? "cab" : null);
    }

    @Test
    void aLabelBesideANumberThatNoNameHasIsStillIgnored() {
        postJson("'vehicle':5,'vehicle_name':'Truck 5'", "'vehicle':6,'vehicle_name':6.5")
                .assertJson("{'tick':1,'accepted':2,'rejected':[]}");

        assertThat(api.cluster.saved).containsOnlyKeys(5L, 6L);
        assertThat(api.cluster.vehicleNames).isEmpty();
    }

    @Test
    void inBinaryANameThatIsNotItsNumbersHarmsNoOtherPosition() {
        PositionBatch batch = batchOf(1, "cab", "5", "6", "bus", "van");
        batch.names()[1] = "cab";
        batch.names()[2] = "x".repeat(257);
        byte[] body = PositionBatchCodec.encodeNamed(batch);
        body[body.length - 1] = (byte) 0xFF;

        assertThat(postNamed(body).json().findValuesAsText("index")).containsExactly("1", "2", "4");
        assertThat(api.cluster.vehicleNames.values()).containsExactlyInAnyOrder("cab", "bus");
        assertThat(api.cluster.saved).hasSize(2);
    }

    @Test
    void inBinaryNoNumberMakesANameOfWhatIsNone() {
        String tooLong = "x".repeat(257);
        PositionBatch.Builder batch = new PositionBatch.Builder(1);
        batch.add(5, "5", 17, 10);
        batch.add(-1, "B\u00e4r", 17, 10);
        for (String text : List.of("6", tooLong)) {
            long start = ByteBuffer.wrap(Tokens.sha256(text.getBytes(UTF_8))).getLong();
            batch.add((1L << 62) | (start & ((1L << 62) - 1)), text, 17, 10);
        }

        assertThat(postNamed(PositionBatchCodec.encodeNamed(batch.build()))
                        .json()
                        .findValuesAsText("index"))
                .containsExactly("1", "2", "3");
        assertThat(api.cluster.vehicleNames).isEmpty();
    }

    @Test
    void aBinaryBatchMustBeWholeAndWithinTheLimit() {
        byte[] body = PositionBatchCodec.encodeNamed(batchOf(1, "cab", "van"));
        for (int length = 0; length < body.length; length++) {
            postNamed(Arrays.copyOf(body, length)).assertRefused(400, "cut off");
        }
        postNamed(Arrays.copyOf(body, body.length + 1)).assertRefused(400, "too long");
        String[] many = new String[PositionBatch.MAX_SIZE + 1];
        Arrays.setAll(many, i -> "cab-" + i);
        postNamed(PositionBatchCodec.encodeNamed(batchOf(1, many))).assertRefused(413, "65536 positions");
        assertThat(api.cluster.saved).isEmpty();

        postNamed(PositionBatchCodec.encodeNamed(batchOf(1, many).slice(1, many.length)))
                .assertJson("{'tick':1,'accepted':65536,'rejected':[]}");
    }
}
