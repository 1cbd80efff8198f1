package io.tailwatch.consensus.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.SetLiveness;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.links.LocalNetworks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TargetPlacementTest {
    @Test
    void aSpareServerTakesADeadControlVotersPlaceBeforeAnyShardMoves() {
        ClusterConfig config = LocalNetworks.config(6, 1, 6, Schedule.MANUAL);
        var liveness = new SetLiveness(config.members());
        var placement = new TargetPlacement(config, liveness, Duration.ofSeconds(15));
        placement.refresh(0);
        int shard = Groups.of(0, 0);
        int dead = placement.of(shard).stream()
                .filter(server -> server != 0 && placement.of(Groups.CONTROL).contains(server))
                .findFirst()
                .orElseThrow();
        liveness.down.add(dead);

        placement.refresh(4_999);
        assertThat(placement.of(Groups.CONTROL)).contains(dead);
        placement.refresh(5_000);
        assertThat(placement.of(Groups.CONTROL)).hasSize(5).doesNotContain(dead);
        placement.refresh(14_999);
        assertThat(placement.of(shard)).contains(dead);
        placement.refresh(15_000);
        assertThat(placement.of(shard)).hasSize(3).doesNotContain(dead);
    }

    @Test
    void aGroupHasVotersToMoveUntilItIsWhereTheNewestZonesWantIt(@TempDir Path folder) {
        ClusterConfig config = LocalNetworks.config(4, 1, 6, Schedule.MANUAL);
        try (var networks = new LocalNetworks(folder)) {
            config.members().forEach(member -> networks.start(config, member));
            networks.awaitAllUp();
            Liveness liveness = networks.get(0).liveness();
            var placement = new TargetPlacement(config, liveness, Duration.ofHours(1));
            placement.refresh(0);
            List<Integer> wanted = placement.of(1);
            assertThat(placement.moves(1, wanted)).isFalse();
            assertThat(placement.moves(1, List.of(0, 1, 2, 3))).isTrue();
            List<Integer> elsewhere = IntStream.range(0, 4)
                    .filter(id -> id != wanted.getFirst())
                    .boxed()
                    .toList();
            LocalNetworks.await("a move to a server that is up", () -> placement.moves(1, elsewhere));

            List<Member> zoned = config.members().stream()
                    .map(member -> member.inZone("z" + member.id()))
                    .toList();
            liveness.setMembers(1, zoned);
            assertThat(placement.moves(1, placement.of(1))).isTrue();
            placement.refresh(0);
            assertThat(placement.moves(1, placement.of(1))).isFalse();
        }
    }
}
