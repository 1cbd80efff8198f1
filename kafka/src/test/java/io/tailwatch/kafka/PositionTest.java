package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.client.CoordinateBatch;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Schedule;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Timestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PositionTest {
    private static Position read(Object value, Map<String, String> settings) {
        return new PositionReader(Records.settings(PositionsSink.definition(), settings))
                .read(Records.of(value), Schedule.WALL);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1800000000.25",
                "1800000000250",
                "'1800000000250'",
                "1800000000250000",
                "1800000000250400000",
                "'2027-01-15T08:00:00.250Z'",
                "'2027-01-15T08:00:00.250+0000'",
                "'20270115T080000.25Z'",
                "'2027-01-15T08:00:00,250000000+00:00'",
                "'2027-01-15 10:00:00.25+02:00'"
            })
    void aTimeMayBeInAnyUsualUnit(String time) {
        assertThat(read("{'device':1,'edge':3,'offset_m':1,'time':" + time + "}", Map.of())
                        .millis())
                .isEqualTo(1_800_000_000_250L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'device':1.5",
                "'device':''",
                "'device':{}",
                "'device':'\\ud800'",
                "'time':'2027-01-15T08:00:00'",
                "'time':-1",
                "'time':1e30",
                "'lat':'north'",
                "'lon':null",
                "'bearing':'Iyg='",
                "'bearing':'AIxA'",
                "'bearing':{'scale':1,'value':'A4Q='}",
                "'bearing':[90]",
                "'speed':'AA==','bearing':0",
                "'accuracy':'B9A='",
                "'accuracy':501",
                "'accuracy':-1,'edge':3,'offset_m':1",
                "'horizontalAccuracy':2000",
                "'valid':false",
                "'fix_quality':0",
                "'edge':1.5,'offset_m':1",
                "'edge':4294967299,'offset_m':1",
                "'offset_m':-1,'edge':3"
            })
    void aBadValueIsRefusedByItsFieldsName(String field) {
        assertThatThrownBy(() -> read("{'device':1,'time':1800000000,'lat':1,'lon':2," + field + "}", Map.of()))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(field.split("'", -1)[1]);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'bearing':'N/A'",
                "'bearing':'NaN'",
                "'bearing':'unknown'",
                "'speed':'AA=='",
                "'accuracy':500",
                "'accuracy':'high'",
                "'valid':true",
                "'speed_accuracy':-1"
            })
    void whatCannotMoveAFixIsIgnored(String field) {
        assertThat(read("{'device':1,'time':1800000000,'lat':1,'lon':2," + field + "}", Map.of())
                        .coordinates())
                .isEqualTo(new CoordinateBatch.Fix(1, 1, 2));
    }

    @Test
    void aFixMayDisownItselfBesideItsCoordinatesOrInAFieldThatIsNamed() {
        String start = "{'device':1,'time':1,'lon':2,";
        assertThatThrownBy(() -> read(start + "'gps':{'lat':1,'valid':0}}", Map.of("tailwatch.field.lat", "gps.lat")))
                .hasMessageContaining("not valid");
        assertThatThrownBy(() -> read(start + "'lat':1,'q':{'ok':false}}", Map.of("tailwatch.field.valid", "q.ok")))
                .hasMessageContaining("not valid");
        assertThatThrownBy(() -> read(start + "'lat':1,'radius':900}", Map.of("tailwatch.field.accuracy", "radius")))
                .hasMessageContaining("500 m");
    }

    @Test
    void aTimeNeedsNoZoneIfItsNameSaysUtc() {
        assertThat(read(
                                "{'device':1,'lat':1,'lon':2,'time_utc':'2027-01-15T08:00:00'}",
                                Map.of("tailwatch.field.time", "time_utc"))
                        .millis())
                .isEqualTo(1_800_000_000_000L);
    }

    @Test
    void bothFormsGoToTheServerAndHalfOfOneDoesNotCount() {
        String start = "{'device':1,'time':1800000000,";
        assertThat(read(start + "'edge':3,'offset_m':9,'lat':1,'lon':2}", Map.of())
                        .coordinates())
                .isEqualTo(new CoordinateBatch.Fix(1, 1, 2, Double.NaN, Double.NaN, new CoordinateBatch.OnEdge(3, 90)));
        assertThat(read(start + "'edge':3,'lat':1,'lon':2}", Map.of()).coordinates())
                .isEqualTo(new CoordinateBatch.Fix(1, 1, 2));
        assertThat(read(start + "'edge':3,'offset_m':9,'lat':1}", Map.of()).coordinates())
                .isNull();
    }

    @Test
    void aNumericIdKeepsItsDigitsAndLosesItsScale() {
        assertThat(read("{'device':18446744073709551623,'time':1,'lat':1,'lon':2}", Map.of())
                        .name())
                .isEqualTo("18446744073709551623");
        assertThat(read(Map.of("device", new BigDecimal("1200.00"), "time", 1, "lat", 1, "lon", 2), Map.of())
                        .vehicle())
                .isEqualTo(1200);
    }

    @Test
    void aValueWithTwoObjectsIsRefused() {
        assertThatThrownBy(() -> read("{'device':1,'time':1,'lat':1,'lon':2}".repeat(2), Map.of()))
                .isInstanceOf(BadInputException.class);
    }

    @Test
    void aNullIsAbsentWhateverItsSchemasDefault() {
        Schema zero = SchemaBuilder.int32().optional().defaultValue(0).build();
        SchemaBuilder schema = SchemaBuilder.struct();
        Stream.of("device", "time", "lat", "lon", "bearing", "edge", "offset_m")
                .forEach(name -> schema.field(name, zero));
        Struct value = new Struct(schema.build())
                .put("device", 1)
                .put("time", 1_800_000_000)
                .put("edge", 3);
        assertThatThrownBy(() -> read(value, Map.of())).isInstanceOf(BadInputException.class);
        assertThat(read(value.put("lat", 1).put("lon", 2), Map.of()).coordinates())
                .isEqualTo(new CoordinateBatch.Fix(1, 1, 2));
    }

    @Test
    void fieldsMayBeRenamedAndNestedInStructs() {
        Schema gps = SchemaBuilder.struct()
                .field("y", Schema.FLOAT64_SCHEMA)
                .field("x", Schema.STRING_SCHEMA)
                .build();
        Schema all = SchemaBuilder.struct()
                .field("gps", gps)
                .field("time", Timestamp.SCHEMA)
                .build();
        Struct value = new Struct(all)
                .put("gps", new Struct(gps).put("y", 43.5).put("x", "7.25"))
                .put("time", Date.from(Instant.ofEpochMilli(5)));
        Position position = read(
                value,
                Map.of(
                        "tailwatch.field.device",
                        "$key",
                        "tailwatch.field.lat",
                        "gps.y",
                        "tailwatch.field.lon",
                        "gps.x"));
        assertThat(position.coordinates()).isEqualTo(new CoordinateBatch.Fix("the-key", 43.5, 7.25));
        assertThat(position.millis()).isEqualTo(5);
    }

    @Test
    void whereFixesMayBeOldTheEarliestTimeIsTheFixs() {
        Map<String, String> phones = Map.of(PositionsSink.MAX_AGE_MS, "6000");
        String start = "{'device':1,'time':1800000000,'lat':1,'lon':2,";

        assertThat(read(start + "'gps_time':1799999400.25}", phones).millis()).isEqualTo(1_799_999_400_250L);
        assertThat(read(start + "'gps_time':1800000002}", phones).millis()).isEqualTo(1_800_000_000_000L);
    }

    @Test
    void aTimeThatASettingNamesHidesNoOther() {
        String fix = "{'device':1,'sent':1800000000,'time':1799999400,'lat':1,'lon':2}";

        assertThatThrownBy(() -> read(fix, Map.of("tailwatch.field.time", "sent")))
                .hasMessageContaining("its own time");
    }

    @Test
    void aBearingThatASettingNamesIsTheOnlyOne() {
        String fix = "{'device':1,'time':1,'lat':1,'lon':2,'heading':270,'course':90}";

        assertThat(read(fix, Map.of("tailwatch.field.bearing", "course")).coordinates())
                .isEqualTo(new CoordinateBatch.Fix(1, 1, 2, 90, Double.NaN));
    }

    @Test
    void aKeyThatItsConverterHasDamagedIsRefused() {
        assertThatThrownBy(() -> read("{'device':'\\u0000\\ufffd','time':1,'lat':1,'lon':2}", Map.of()))
                .hasMessageContainingAll("device", "U+FFFD", "converter");
    }
}
