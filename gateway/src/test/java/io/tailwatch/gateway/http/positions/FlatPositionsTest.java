package io.tailwatch.gateway.http.positions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.request.Body;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.Schedule;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import io.tailwatch.roads.city.CityGenerator;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every body means the same to the quick reader as to Jackson. */
class FlatPositionsTest {
    private static final long TICK = 1_800_000_000;
    private static final RoadGraph GRAPH = CityGenerator.generate(100, 1);
    private static final CompletableFuture<Snapper> SNAPPER = CompletableFuture.completedFuture(new Snapper(GRAPH));

    private static final List<String> NAMES = List.of(
            ("vehicle vehicle_text vehicle_name edge offset_m lat lon bearing heading speed accuracy acc valid tick time t"
                            + " max_age_ms positions other a_rather_long_name_of_no_meaning l\\u0061t höhe")
                    .split(" "));

    private static final List<String> VALUES =
            List.of(("0 -0 -0.0 1 -1 7 01 1. .5 - +1 1e2 1.5E-3 12.34 500 500.01 361 NaN"
                            + " 9223372036854775807 9223372036854775808 18446744073709551617 -9223372036854775809 1800000000"
                            + " 1800000000250 1800000000.25 0.12345678901234567 true false null nul nullx [] {} [1,{}]"
                            + " {'seconds':1800000000} '' '\t' '7' '007' 'cab' 'west' 'a\\'b' '\\ud800' '京A' 'why?'"
                            + " '2027-01-15T08:00:00.5Z' '2027-01-15T08:00:00' '123e4567-e89b-12d3-a456-426614174000'")
                    .replace('\'', '"')
                    .split(" "));

    private final Random random = new Random(1);

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private String field(String name, Object value) {
        String space = any(List.of("", "", "", " ", "\r\n\t"));
        return space + "\"" + name + "\":" + space + value;
    }

    private String object(List<String> fields, int oddOneIn) {
        while (random.nextInt(oddOneIn) == 0) {
            String odd = field(any(NAMES), any(VALUES));
            if (random.nextBoolean()) {
                fields.set(random.nextInt(fields.size()), odd);
            } else {
                fields.add(odd);
            }
        }
        if (random.nextInt(oddOneIn) == 0) {
            Collections.shuffle(fields, random);
        }
        return "{" + String.join(",", fields) + "}";
    }

    private String degrees(double near) {
        return BigDecimal.valueOf(near + random.nextGaussian() / 10_000)
                .setScale(random.nextInt(4, 18), RoundingMode.DOWN)
                .toPlainString();
    }

    private String position(int oddOneIn) {
        int node = random.nextInt(GRAPH.nodeCount());
        return object(
                new ArrayList<>(List.of(
                        field("vehicle", any(List.of("\"cab-" + random.nextInt(20) + "\"", "" + random.nextInt(20)))),
                        field("lat", degrees(GRAPH.lat(node))),
                        field("lon", degrees(GRAPH.lon(node))),
                        field("bearing", random.nextInt(3600) / 10.0),
                        field("time", 1000 * TICK + random.nextInt(-1200, 2200)))),
                oddOneIn);
    }

    private byte[] body(int oddOneIn) {
        String positions = Stream.generate(() -> position(oddOneIn))
                .limit(random.nextInt(1, 6))
                .collect(Collectors.joining(",", "[", "]"));
        return object(new ArrayList<>(List.of(field("tick", TICK), field("positions", positions))), 2 * oddOneIn)
                .getBytes(UTF_8);
    }

    private static String meaning(Supplier<StatedBatch> reading) {
        try {
            CheckedPositions read = reading.get()
                    .place(SNAPPER, () -> CompletableFuture.completedFuture(TICK))
                    .exceptionally(failure -> {
                        throw Refusal.of(failure);
                    })
                    .join();
            byte[] outcomes = new byte[read.size()];
            return String.join(
                    " ",
                    read.tick() + Arrays.toString(read.vehicles()),
                    Arrays.toString(read.points()),
                    IntStream.range(0, read.size()).mapToObj(read.names()::name).toList() + "" + read.details(),
                    Arrays.toString(read.times().asSent(outcomes)),
                    read.times().millisToClose(outcomes).toString());
        } catch (RuntimeException e) {
            return Refusal.of(e).status() + " " + Refusal.of(e).getMessage();
        }
    }

    private static boolean isReadQuickly(byte[] body) {
        try {
            return new FlatPositions(body, new StatedBatch(GRAPH, Schedule.WALL)).read(_ -> {});
        } catch (Refusal _) {
            return false;
        }
    }

    private static void assertSameMeaning(byte[] body) {
        assertThat(meaning(() -> PositionsJson.read(Body.of(body), GRAPH, Schedule.WALL, _ -> {})))
                .as(new String(body, UTF_8))
                .doesNotStartWith("500")
                .isEqualTo(meaning(() -> PositionsJson.readAny(Body.of(body), GRAPH, Schedule.WALL, _ -> {})));
    }

    @Test
    void aUsualBodyNeedsNoOtherReader() {
        for (int i = 0; i < 2000; i++) {
            byte[] body = body(1_000_000_000);
            assertThat(isReadQuickly(body)).isTrue();
            assertSameMeaning(body);
        }
    }

    @Test
    void oddFieldsAndValuesMeanTheSame() {
        int quick = 0;
        for (int i = 0; i < 30_000; i++) {
            byte[] body = body(3);
            quick += isReadQuickly(body) ? 1 : 0;
            assertSameMeaning(body);
        }
        assertThat(quick).isGreaterThan(15_000);
    }

    @Test
    void soDoesABodyThatIsCutShortOrHasAWrongByte() {
        for (int i = 0; i < 30_000; i++) {
            byte[] body = body(10);
            int at = random.nextInt(body.length);
            body[at] = random.nextBoolean()
                    ? (byte) random.nextInt(256)
                    : "{}[],:\"\\ .-0e".getBytes(UTF_8)[random.nextInt(13)];
            assertSameMeaning(random.nextInt(10) == 0 ? Arrays.copyOf(body, at) : body);
        }
    }

    @Test
    void aDecimalIsRoundedAsJavaRoundsIt() {
        for (int i = 0; i < 100_000; i++) {
            String text = degrees(random.nextDouble(-180, 180));
            var in = new JsonScalars(text.getBytes(UTF_8));
            assertThat(in.next()).isEqualTo(JsonScalars.Kind.DECIMAL);
            assertThat(in.value()).isEqualTo(Double.parseDouble(text));
        }
    }
}
