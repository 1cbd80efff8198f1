package io.tailwatch.gateway.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.roads.StreetLabel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreetTilesTest {
    private static final int ZOOM = 16;

    /** Its top left corner is at latitude and longitude 0. */
    private static final int MIDDLE = 1 << (ZOOM - 1);

    @TempDir
    Path folder;

    @Test
    void theFirstOfCrowdedNamesIsGivenToItsTileAndItsNeighbour() throws IOException {
        StreetLabel.write(
                List.of(new StreetLabel("Great", -0.001, 0.0001, 90), new StreetLabel("Little", -0.001, 0.0002, 0)),
                folder);
        StreetTiles tiles = new StreetTiles(folder);

        List<StreetTiles.Label> own = tiles.tile(ZOOM, MIDDLE, MIDDLE);
        assertThat(own).extracting(StreetTiles.Label::name).containsExactly("Great");
        assertThat(tiles.tile(ZOOM, MIDDLE - 1, MIDDLE))
                .containsExactly(new StreetTiles.Label(
                        "Great", own.getFirst().x() + 1, own.getFirst().y(), 90));
        assertThat(tiles.tile(ZOOM, MIDDLE + 1, MIDDLE)).isEmpty();
        assertThat(tiles.tile(ZOOM - 2, MIDDLE / 4, MIDDLE / 4)).isEmpty();
    }

    @Test
    void aMissingOrDamagedListLeavesTheMapWithoutNames() throws IOException {
        assertThat(new StreetTiles(folder).tile(ZOOM, MIDDLE, MIDDLE)).isEmpty();

        Files.writeString(folder.resolve("streets.csv"), "lat,lon,bearing,name\nnorth,0,0,Great\n");
        assertThat(new StreetTiles(folder).tile(ZOOM, MIDDLE, MIDDLE)).isEmpty();
    }
}
