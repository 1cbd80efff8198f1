package io.tailwatch.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.control.QueryFile;
import io.tailwatch.control.QueryFile.Life;
import io.tailwatch.control.QueryFileReader;
import io.tailwatch.control.QueryFileWriter;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupTest {
    private static final long LARGE = 4_611_686_018_427_388_123L;
    private static final Life LIFE = new Life(
            new Query(LARGE, LARGE, 3, "caf\u00e9", List.of(4L, LARGE), Query.AT_ONCE, Query.FOREVER),
            5,
            10,
            Query.FOREVER,
            false);

    /** As a server gives it, and as 0.5.0 kept it. */
    private static byte[] served() throws IOException {
        var out = new ByteArrayOutputStream();
        var writer = new QueryFileWriter(
                out,
                new QueryFile.Header(
                        QueryFile.FORMAT_WITHOUT_ROWS,
                        "a",
                        "a",
                        1,
                        9,
                        0,
                        20,
                        0,
                        -1,
                        null,
                        Tenure.FOUNDER,
                        "graph",
                        QueryFile.Settings.of(1, 60, Schedule.WALL, "cost"),
                        null));
        writer.write(new QueryFile.OfId(LARGE, List.of(LIFE), List.of()));
        writer.finish();
        return out.toByteArray();
    }

    private static byte[] backup() throws IOException {
        var out = new ByteArrayOutputStream();
        var _ = Backup.write(new QueryFileReader(new ByteArrayInputStream(served()), "the reply"), out);
        return out.toByteArray();
    }

    private static List<Life> read(byte[] file) throws IOException {
        try (var in = new QueryFileReader(new ByteArrayInputStream(file), "the backup")) {
            List<Life> lives = in.nextId().map(QueryFile.OfId::lives).orElse(List.of());
            in.finish();
            return lives;
        }
    }

    @Test
    void everyFlippedBitIsRefused() throws IOException {
        byte[] sound = backup();
        for (int bit = 0; bit < Byte.SIZE * sound.length; bit++) {
            byte[] flipped = sound.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThatThrownBy(() -> read(flipped), "bit %d", bit).isInstanceOf(BadInputException.class);
        }
    }

    @Test
    void otherLineEndsAByteOrderMarkAndAnotherLayoutAreNoDamage() throws IOException {
        String saved =
                "\uFEFF" + new String(backup(), UTF_8).replace("\n", "\r\n").replace(",\"", ",\n  \"");

        assertThat(read(saved.getBytes(UTF_8))).containsExactly(LIFE);
    }

    @Test
    void idsThatAProgramHasRoundedAreTakenFromTheirText() throws IOException {
        for (byte[] file : List.of(served(), backup())) {
            for (String rounded : List.of("4611686018427388000", "4.611686018427388e+18")) {
                String saved = new String(file, UTF_8).replaceAll(LARGE + "(?!\")", rounded);

                assertThat(read(saved.getBytes(UTF_8))).containsExactly(LIFE);
            }
        }
    }
}
