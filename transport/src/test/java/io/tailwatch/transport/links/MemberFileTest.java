package io.tailwatch.transport.links;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberFileTest {
    @Test
    void aListFromBeforeZonesStillOpens(@TempDir Path folder) throws IOException {
        String list = "{\"version\":3,\"members\":[{\"id\":7,\"host\":\"a\",\"http_port\":1,\"peer_port\":2}]}";
        var checksum = new CRC32C();
        checksum.update(list.getBytes(UTF_8));
        Files.writeString(
                folder.resolve("members.json"),
                "{\"format\":1,\"cluster_id\":\"c\",\"list\":" + list + ",\"checksum\":" + checksum.getValue() + "}");
        var file = new MemberFile(folder, new ClusterConfig(1, "c", List.of(), 1, 60, Schedule.WALL, "cost"));
        assertThat(file.load()).isEqualTo(new MemberList(3, List.of(new Member(7, "a", 1, 2))));
        assertThat(folder.resolve("raft/members.json")).exists();
        assertThat(folder.resolve("members.json")).doesNotExist();

        var zoned = new MemberList(4, List.of(new Member(7, "a", 1, 2, "east")));
        file.save(zoned);
        assertThat(file.load()).isEqualTo(zoned);
    }

    @Test
    void noFlippedBitMakesAnotherList(@TempDir Path folder) throws IOException {
        var file = new MemberFile(folder, new ClusterConfig(1, "c", List.of(), 1, 60, Schedule.WALL, "cost"));
        var saved = new MemberList(4, List.of(new Member(7, "a", 1, 2, "east").withJoining(true)));
        file.save(saved);
        Path path = folder.resolve("raft/members.json");
        byte[] whole = Files.readAllBytes(path);

        for (int bit = 0; bit < 8 * whole.length; bit++) {
            byte[] flipped = whole.clone();
            flipped[bit / 8] ^= (byte) (1 << (bit % 8));
            Files.write(path, flipped, StandardOpenOption.WRITE);
            assertThat(file.load()).isIn(saved, new MemberList(0, List.of()));
        }
    }
}
