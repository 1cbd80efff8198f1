package io.tailwatch.control.steering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.engine.partition.CostProfile.Piece;
import io.tailwatch.paths.map.Curve;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.RegionMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TeamMapsTest {
    @Test
    void aMergeMovesNoPathAndGivesEveryServerAnEqualCost() {
        for (int seed = 0; seed < 20; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<Piece> pieces = Stream.generate(
                            () -> new Piece(new Cut(random.nextLong(Curve.END), 0), random.nextExponential(), 100))
                    .limit(2000)
                    .toList();
            List<CostProfile> profiles = List.of(new CostProfile(0, pieces, 0));
            List<RegionMap> teams = Stream.of(List.of(0, 1, 2, 7), List.of(3, 4), List.of(5, 6, 8))
                    .limit(2 + seed % 2)
                    .map(servers -> TeamMaps.first(servers, profiles))
                    .toList();
            RegionMap merged = TeamMaps.merged(teams, List.of(), profiles);

            assertThat(pieces)
                    .allSatisfy(piece ->
                            assertThat(teams).map(map -> owner(map, piece)).contains(owner(merged, piece)));
            double even = pieces.stream().mapToDouble(Piece::cost).sum() / merged.servers().length;
            for (int server : merged.servers()) {
                assertThat(pieces.stream()
                                .filter(piece -> owner(merged, piece) == server)
                                .mapToDouble(Piece::cost)
                                .sum())
                        .isCloseTo(even, withinPercentage(5));
            }
        }
    }

    @Test
    void soDoesOneWithoutATeamsLostServersThoughOnlyBetweenTheTeams() {
        List<Piece> pieces = LongStream.range(0, 1200)
                .mapToObj(i -> new Piece(new Cut(1 + i, 0), 1, 100))
                .toList();
        List<CostProfile> profiles = List.of(new CostProfile(0, pieces, 0));
        List<RegionMap> teams = Stream.of(List.of(1, 2, 4, 5, 7, 8), List.of(0, 3, 6, 9))
                .map(servers -> TeamMaps.first(servers, profiles))
                .toList();
        RegionMap merged = TeamMaps.merged(teams, List.of(1, 4, 7), profiles);

        assertThat(merged.servers()).containsExactly(0, 2, 3, 5, 6, 8, 9);
        assertThat(pieces)
                .allSatisfy(
                        piece -> assertThat(teams).map(map -> owner(map, piece)).contains(owner(merged, piece)));
        for (int server : List.of(2, 5, 8)) {
            assertThat(pieces.stream()
                            .filter(piece -> owner(merged, piece) == server)
                            .count())
                    .isCloseTo(1200 / 7, withinPercentage(5));
        }
    }

    private static int owner(RegionMap map, Piece piece) {
        return map.owner(piece.start().key(), piece.start().vehicle());
    }
}
