package io.tailwatch.gateway.http.positions;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.model.Schedule;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WhichFixCountsTest {
    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.MANUAL);

    /** The tick begins at 2027-01-15T08:00:00Z. */
    private JsonNode post(List<String> positions) {
        return api.send("POST", "/v1/positions", "{'tick':1800000000,'positions':" + positions + "}")
                .json();
    }

    private int savedOffset(String vehicle) {
        return api.get("/v1/vehicles/" + vehicle + "/path")
                .json()
                .findValue("offset_m")
                .asInt();
    }

    private static List<Integer> refused(JsonNode reply, String reason) {
        return reply.path("rejected")
                .valueStream()
                .filter(one -> one.path("reason").asText().equals(reason))
                .map(one -> one.path("index").asInt())
                .toList();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'time':1799999999; 'time':1800000000                                        | 1
            'time':1800000000; 'time':1799999999                                        | 0
            'time':1800000001; 'time':1800000000; 'time':1799999999                     | 1
            'ts':1800000000100; 'ts':1800000000900; 'ts':1800000000500                  | 1
            'time':1799999999.2; 'time':1799999999.7                                    | 1
            'gps_time':1484035218.2; 'fixTime':'2027-01-15T09:00:00.6+01:00'            | 1
            'fixTime':1799999999,'deviceTime':1800000000.9; 'fixTime':1800000000        | 1
            'time':1800000000; 'time':1800000000                                        | 0
            'time':null; 'time':1800000000.1; 'time':1800000000.2                       | 0
            """)
    void theNewestFixInTheTickIsSavedAndTheOthersConflictAlsoWhenSentAgain(String times, int newest) {
        List<String> each = List.of(times.split(";"));
        List<String> positions = IntStream.range(0, each.size())
                .mapToObj(i -> "{'vehicle':'cab','edge':17,'offset_m':" + i + "," + each.get(i) + "}")
                .toList();

        JsonNode reply = post(positions);

        assertThat(savedOffset("cab")).isEqualTo(newest);
        assertThat(refused(reply, "conflict")).hasSize(each.size() - 1).doesNotContain(newest);
        assertThat(post(positions)).isEqualTo(reply);
    }

    @Test
    void aFixThatIsInvalidHidesNoOtherAndVehiclesAreKeptApart() {
        JsonNode reply = post(List.of(
                "{'vehicle':5,'edge':4,'offset_m':0,'time':1800000000.1}",
                "{'vehicle':5,'edge':17,'offset_m':1,'time':1800000000.2}",
                "{'vehicle':6,'edge':17,'offset_m':2,'time':1799999999}",
                "{'vehicle':5,'edge':17,'offset_m':3,'time':1800000000.3}",
                "{'vehicle':5,'lat':11,'lon':20,'time':1800000000.4}",
                "{'vehicle':5,'edge':17,'offset_m':5,'time':1800000000.5,'valid':false}",
                "{'vehicle':6,'lat':10.00025,'lon':20,'time':1800000000}"));

        assertThat(refused(reply, "invalid")).containsExactly(0, 4, 5);
        assertThat(refused(reply, "conflict")).containsExactly(1, 2);
        assertThat(List.of(savedOffset("5"), savedOffset("6"))).containsExactly(3, 25);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'valid':false",
                "'gpsValid':'V'",
                "'fix_quality':0",
                "'accuracy':500.5",
                "'horizontalAccuracy':-1",
                "'accuracy':Infinity",
                "'bearing':'Iyg='",
                "'heading':{'double':90.0}",
                "'course':'90,5'"
            })
    void aFixThatCannotBeTrustedClaimsNothing(String field) {
        JsonNode reply = post(
                List.of(
                        "{'vehicle':5,'lat':10.00075,'lon':20," + field + "}",
                        "{'vehicle':5,'lat':10.00025,'lon':20,'valid':true,'accuracy':500,'fix':{'valid':0},'acc':null,'bearing':{},'cog':'N/A'}"));

        assertThat(refused(reply, "invalid")).containsExactly(0);
        assertThat(savedOffset("5")).isEqualTo(25);
    }
}
