package io.tailwatch.model.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Names;
import io.tailwatch.model.Result;
import io.tailwatch.model.ResultNames;
import io.tailwatch.model.Status;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class NamedResultsTest {
    private static final int[] AWKWARD = {
        0, '\n', '\r', 31, ' ', '"', '\\', 127, 0x85, 0xE9, 0x2028, 0x4EAC, 0xFFFF, 0x1F695
    };

    private static final Result NAMED = new Result(
                    7, 12, Status.EXACT, 0, new long[] {5, 6}, new long[] {10, 10}, new int[2])
            .named(new ResultNames("q", "r", new String[] {null, "é\""}));

    @Test
    void jsonHasEachNameBesideItsNumber() {
        assertThat(new String(ResultJson.writeResult(NAMED), UTF_8)).isEqualTo("""
                        {"query":7,"query_name":"q","rider_name":"r","tick":12,"status":"exact","rider_silent_ticks":0,"matches":[\
                        {"vehicle":5,"score_m":1.0,"silent_ticks":0},\
                        {"vehicle":6,"vehicle_name":"\\u00e9\\"","score_m":1.0,"silent_ticks":0}]}""");
    }

    @Test
    void theFourthBinaryFormIsTheThirdWithNamesAtItsEnd() {
        FeedEvent event = new FeedEvent(12, 0, List.of(NAMED));
        ByteWriter third = new ByteWriter(0);
        FeedCodec.writeV3(PackedEvent.of(event), third);
        byte[] before = payload(third.toArray());
        byte[] fourth = payload(FeedCodec.frame(event));

        assertThat(fourth).startsWith(before);
        assertThat(Arrays.copyOfRange(fourth, before.length, fourth.length))
                .containsExactly(0, 0x81, 0x80, 0x80, 0, 6, 3, 0xC3, 0xA9, '"', 1, 7, 1, 'q', 1, 'r');
        assertThat(FeedCodec.decode(before).results().getFirst().names().isEmpty())
                .isTrue();
    }

    @Test
    void anyNamesSurviveEveryForm() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 300; round++) {
            @Nullable String[] fleet = new String[200];
            boolean hasNames = round % 5 > 0;
            Arrays.setAll(fleet, _ -> hasNames ? randomName(random) : null);
            List<Result> results = LongStream.range(0, 1 + round % 9)
                    .mapToObj(query -> randomResult(random, query, fleet))
                    .toList();
            FeedEvent event = new FeedEvent(12, 99, results, List.of(), round % 2 == 0);
            byte[] json = ResultJson.writeFeedEvent(event);

            assertThat(new String(json, UTF_8)).matches("[ -\\x7f]*");
            assertThat(List.of(
                            ResultJson.readEvent(json),
                            FeedCodec.decode(payload(FeedCodec.frame(event))),
                            PackedEvent.of(event).decoded()))
                    .allSatisfy(
                            read -> assertThat(read).usingRecursiveComparison().isEqualTo(event));
            assertThat(PackedEvent.of(event).late().decoded())
                    .usingRecursiveComparison()
                    .isEqualTo(event.late());
        }
    }

    private static Result randomResult(SplittableRandom random, long query, @Nullable String[] fleet) {
        int[] listed = random.ints(0, fleet.length)
                .distinct()
                .limit(random.nextInt(25))
                .toArray();
        @Nullable String[] names = IntStream.of(listed).mapToObj(i -> fleet[i]).toArray(String[]::new);
        return new Result(
                query,
                12,
                Status.EXACT,
                random.nextInt(300),
                IntStream.of(listed).mapToLong(i -> Long.MAX_VALUE - i).toArray(),
                new long[listed.length],
                new int[listed.length],
                new int[random.nextBoolean() ? listed.length : 0],
                new ResultNames(
                        randomName(random),
                        randomName(random),
                        Arrays.equals(names, new String[names.length]) ? new String[0] : names));
    }

    private static @Nullable String randomName(SplittableRandom random) {
        int length = random.nextInt(10) == 0 ? Names.MAX_CHARS : random.nextInt(40);
        int rarity = 1 << random.nextInt(7);
        int[] points = IntStream.range(0, length)
                .map(_ -> random.nextInt(rarity) == 0
                        ? AWKWARD[random.nextInt(AWKWARD.length)]
                        : random.nextInt('!', '~'))
                .toArray();
        return random.nextInt(3) == 0 || length == 0 ? null : new String(points, 0, length);
    }

    private static byte[] payload(byte[] frame) {
        return Arrays.copyOfRange(frame, FeedCodec.LENGTH_BYTES, frame.length);
    }
}
