package io.tailwatch.gateway.map;

import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.StreetLabel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the street names that a map tile shows. */
public final class StreetTiles {
    private static final Logger LOG = LoggerFactory.getLogger(StreetTiles.class);
    private static final int LEAST_ZOOM = 15;

    /** At a place in shares of the tile's side, which may lie outside it. */
    public record Label(String name, double x, double y, int bearing) {}

    private final List<String> names = new ArrayList<>();
    private final IntArrayList xs = new IntArrayList();
    private final IntArrayList ys = new IntArrayList();
    private final IntArrayList bearings = new IntArrayList();

    public StreetTiles(Path graphFolder) {
        Map<String, String> known = new HashMap<>();
        try {
            StreetLabel.read(graphFolder, label -> {
                names.add(known.computeIfAbsent(label.name(), name -> name));
                xs.add(Mercator.x(label.lon()));
                ys.add(Mercator.y(label.lat()));
                bearings.add(label.bearing());
            });
        } catch (BadInputException e) {
            LOG.warn("The map lacks street names: {}", e.getMessage());
        }
    }

    /** The first label of each quarter of a tile, and of the quarters around, so that neighbours draw the halves of one name. */
    public List<Label> tile(int zoom, int column, int row) {
        List<Label> labels = new ArrayList<>();
        if (zoom < LEAST_ZOOM) {
            return labels;
        }
        int tileBits = Mercator.BITS - zoom;
        double side = 1 << tileBits;
        Set<Integer> taken = new HashSet<>();
        for (int i = 0; i < names.size(); i++) {
            int x = xs.getInt(i) - (column << tileBits);
            int y = ys.getInt(i) - (row << tileBits);
            int across = (x >> (tileBits - 1)) + 1;
            int down = (y >> (tileBits - 1)) + 1;
            if (across >= 0 && across < 4 && down >= 0 && down < 4 && taken.add(4 * down + across)) {
                labels.add(new Label(names.get(i), x / side, y / side, bearings.getInt(i)));
            }
        }
        return labels;
    }
}
