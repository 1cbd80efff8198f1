package io.tailwatch.server.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.wire.LogDescription;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceClusterTest {
    @ParameterizedTest
    @CsvSource({
        "false,99,0,true",
        "false,100,0,false",
        "false,0,99,true",
        "false,0,100,false",
        "true,0,0,false",
        ",0,0,false"
    })
    void theTicksBeforeItsOwnAreUnlikeOnlyIfItsCopiesAre(
            Boolean copiesAreAlike, long from, long oldest, boolean isUnlike) {
        var source = new LogDescription(
                1,
                "a",
                "a",
                "b",
                "founded",
                "graph",
                1,
                3,
                1000,
                500,
                "wall",
                200,
                oldest,
                new LogDescription.Tenure("owning", 100L, 0L, null),
                List.of(),
                List.of(),
                copiesAreAlike == null ? null : new LogDescription.Copies(0, copiesAreAlike),
                false);

        assertThat(SourceCluster.hasUnlikeTicksFrom(from, source)).isEqualTo(isUnlike);
    }
}
