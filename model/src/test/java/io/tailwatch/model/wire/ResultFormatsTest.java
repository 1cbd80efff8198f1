package io.tailwatch.model.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResultFormatsTest {
    private static final Result EXACT =
            new Result(7, 12, Status.EXACT, 0, new long[] {5}, new long[] {1234}, new int[] {3});

    @Test
    void writesTheDocumentedJson() {
        assertThat(new String(ResultJson.writeResult(EXACT), UTF_8))
                .isEqualTo("{\"query\":7,\"tick\":12,\"status\":\"exact\",\"rider_silent_ticks\":0,"
                        + "\"matches\":[{\"vehicle\":5,\"score_m\":123.4,\"silent_ticks\":3}]}");
        FeedEvent event = new FeedEvent(12, FeedEvent.NO_DEADLINE, List.of(Result.incomplete(7, 12)));
        assertThat(new String(ResultJson.write(event, ResultJsonWriter::queryEvent), UTF_8))
                .isEqualTo("{\"query\":7,\"tick\":12,\"status\":\"stale\",\"reason\":\"incomplete\","
                        + "\"rider_silent_ticks\":null,\"matches\":[],\"deadline_ms\":null}");
        assertThat(new String(ResultJson.writeFeedEvent(new FeedEvent(12, 14_500, List.of())), UTF_8))
                .isEqualTo("{\"tick\":12,\"deadline_ms\":14500,\"positions\":null,\"results\":[]}");
        assertThat(new String(
                        ResultJson.writeFeedEvent(new FeedEvent(12, 14_500, List.of(), List.of(), false, 0)), UTF_8))
                .isEqualTo("{\"tick\":12,\"deadline_ms\":14500,\"positions\":0,\"results\":[]}");
    }

    @Test
    void theFirstBinaryFormKeepsItsBytesAndTheSecondAddsSilencesAndStarts() {
        FeedEvent event = new FeedEvent(12, 0, List.of(EXACT), List.of(7L), false, 40);
        ByteWriter first = new ByteWriter(0);
        FeedCodec.writeV1(PackedEvent.of(event), first);
        assertThat(first.toArray()).containsExactly(10, 0, 0, 0, 12, 0, 1, 7, 0, 1, 1, 5, 0xd2, 9);
        ByteWriter second = new ByteWriter(0);
        FeedCodec.writeV2(PackedEvent.of(event), second);
        assertThat(second.toArray()).containsExactly(13, 0, 0, 0, 12, 0, 1, 7, 0, 1, 1, 5, 0xd2, 9, 3, 1, 7);
        assertThat(FeedCodec.decodeV2(Arrays.copyOfRange(second.array(), FeedCodec.LENGTH_BYTES, second.size())))
                .hasToString(new FeedEvent(12, 0, List.of(EXACT), List.of(7L)).toString());
    }

    @Test
    void anEmptyRecordIsThatOfAResultWithoutARider() {
        for (Result empty : List.of(Result.noPath(7, 12), Result.incomplete(Long.MAX_VALUE, 12))) {
            ByteWriter usual = new ByteWriter(0);
            ResultCodec.write(empty, usual);
            ByteWriter direct = new ByteWriter(0);
            ResultCodec.writeEmpty(empty.query(), empty.status(), direct);

            assertThat(direct.toArray()).isEqualTo(usual.toArray()).hasSize(ResultCodec.sizeOfEmpty(empty.query()));
        }
    }

    @Test
    void lagsAndPositionsAreOnlyInJsonAndTheThirdBinaryForm() {
        Result trail =
                new Result(7, 12, Status.EXACT, 0, new long[] {5}, new long[] {1234}, new int[] {3}, new int[] {25});
        assertThat(new String(ResultJson.writeResult(trail), UTF_8)).contains("\"silent_ticks\":3,\"lag_ticks\":25}");
        PackedEvent event = PackedEvent.of(new FeedEvent(12, 0, List.of(trail), List.of(7L), false, 40));
        assertThat(event.late().decoded().results().getFirst())
                .hasToString(trail.late().toString());
        assertThat(event.late().decoded().late().positions()).isEqualTo(40);
        assertThat(event.late().status(0)).isEqualTo(Status.LATE);

        ByteWriter frames = new ByteWriter(0);
        FeedCodec.writeV3(event, frames);
        assertThat(frames.toArray()).containsExactly(15, 0, 0, 0, 12, 0, 41, 1, 7, 4, 1, 1, 5, 0xd2, 9, 3, 25, 1, 7);
        frames.truncate(0);
        FeedCodec.writeV2(event, frames);
        assertThat(frames.toArray()).containsExactly(13, 0, 0, 0, 12, 0, 1, 7, 0, 1, 1, 5, 0xd2, 9, 3, 1, 7);
        frames.truncate(0);
        FeedCodec.writeV1(event, frames);
        assertThat(frames.toArray()).containsExactly(10, 0, 0, 0, 12, 0, 1, 7, 0, 1, 1, 5, 0xd2, 9);
    }

    @Test
    void everyFormSurvivesARoundTripWithExtremeValues() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 200; round++) {
            long tick = random.nextLong(Long.MAX_VALUE);
            List<Result> results = IntStream.range(0, 1 + round % 7)
                    .mapToObj(_ -> randomResult(random, tick))
                    .toList();
            FeedEvent event = new FeedEvent(
                    tick,
                    round % 2 * 1_800_000_000_000L,
                    results,
                    random.longs(round % 3, 0, Long.MAX_VALUE).boxed().toList(),
                    round % 5 == 0,
                    round % 4 == 0 ? FeedEvent.UNCOUNTED : random.nextLong(1L << 40));
            FeedEvent single = new FeedEvent(tick, event.deadlineMillis(), results.subList(0, 1));
            byte[] frame = FeedCodec.frame(event);

            assertThat(FeedCodec.payloadLength(frame)).isEqualTo(frame.length - FeedCodec.LENGTH_BYTES);
            assertThat(FeedCodec.decode(Arrays.copyOfRange(frame, FeedCodec.LENGTH_BYTES, frame.length)))
                    .hasToString(event.toString());
            assertThat(ResultJson.readEvent(ResultJson.writeFeedEvent(event))).hasToString(event.toString());
            assertThat(ResultJson.readEvent(ResultJson.write(single, ResultJsonWriter::queryEvent)))
                    .hasToString(single.toString());
            assertThat(ResultJson.readResult(ResultJson.writeResult(results.getFirst())))
                    .hasToString(results.getFirst().toString());
        }
    }

    @Test
    void aNumberOfAnyWidthIsWrittenAlikeWithAndWithoutRoomToSpare() {
        SplittableRandom random = new SplittableRandom(2);
        for (int shift = 0; shift < Long.SIZE; shift++) {
            for (long value : new long[] {1L << shift, (1L << shift) - 1, random.nextLong() >>> shift}) {
                byte[] roomy = new ByteWriter(20).unsigned(value).toArray();
                assertThat(roomy).hasSize(ByteWriter.unsignedBytes(value));
                assertThat(ByteWriter.ofSize(0).unsigned(value).toArray()).isEqualTo(roomy);
                assertThat(new ByteReader(roomy).unsigned()).isEqualTo(value);
            }
        }
    }

    private static Result randomResult(SplittableRandom random, long tick) {
        int k = random.nextInt(Query.MAX_K + 1);
        return new Result(
                random.nextLong(Long.MAX_VALUE),
                tick,
                List.of(Status.values()).get(random.nextInt(4)),
                random.nextInt(-1, 60),
                random.longs(k, 0, Long.MAX_VALUE).toArray(),
                random.longs(k, 0, Long.MAX_VALUE)
                        .map(v -> v >> random.nextInt(64))
                        .sorted()
                        .toArray(),
                random.ints(k, 0, 600).toArray(),
                random.ints(random.nextBoolean() ? k : 0, 0, 3601).toArray());
    }
}
