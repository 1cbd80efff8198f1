package io.tailwatch.roads.distance;

import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.GraphCheck;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Objects;

/** Builds and opens {@link RoadIndex}es. */
public final class RoadIndexes {
    private RoadIndexes() {}

    /** Builds the index in memory. */
    public static RoadIndex build(RoadGraph graph) {
        MemoryStore store = new MemoryStore();
        StoredIndex.write(graph, StoredIndex.FULL_LABEL_BYTES, store);
        return new StoredIndex(graph, store.sections());
    }

    /**
     * Maps a graph folder's image and index, building either first if it is missing, damaged or out of date. Once
     * this returns, nothing in the folder is read again.
     */
    public static RoadIndex open(Path graphFolder) {
        return open(graphFolder, GraphFolder.fingerprint(graphFolder));
    }

    /** As {@link #open(Path)}, for a caller that has the folder's fingerprint already. */
    public static RoadIndex open(Path graphFolder, String fingerprint) {
        return open(graphFolder, fingerprint, userCache());
    }

    /** The graph that {@link #open(Path)} gives, without waiting for an index. */
    public static RoadGraph openGraph(Path graphFolder) {
        return openGraph(graphFolder, GraphFolder.fingerprint(graphFolder), userCache());
    }

    static RoadIndex open(Path graphFolder, String fingerprint, Path userCache) {
        RoadGraph graph = openGraph(graphFolder, fingerprint, userCache);
        return new StoredIndex(
                graph,
                IndexCache.INDEX.load(
                        graphFolder,
                        userCache,
                        fingerprint,
                        store -> StoredIndex.write(graph, StoredIndex.FULL_LABEL_BYTES, store)));
    }

    private static RoadGraph openGraph(Path graphFolder, String fingerprint, Path userCache) {
        var cached = IndexCache.GRAPH.load(graphFolder, userCache, fingerprint, store -> {
            MemorySegment image = read(graphFolder, fingerprint).image();
            store.allocate(Section.GRAPH, image.byteSize()).copyFrom(image);
        });
        RoadGraph graph = new RoadGraph(Objects.requireNonNull(cached.get(Section.GRAPH)));
        // The image may have been made for another folder, whose owner waived a check.
        return GraphCheck.checked(graphFolder, graph);
    }

    private static RoadGraph read(Path graphFolder, String fingerprint) {
        RoadGraph graph = GraphFolder.read(graphFolder);
        if (!fingerprint.equals(GraphFolder.fingerprint(graphFolder))) {
            throw new BadInputException("The graph in " + graphFolder + " changed while it was being read");
        }
        return graph;
    }

    private static Path userCache() {
        String configured = System.getenv().getOrDefault("XDG_CACHE_HOME", "");
        return configured.isEmpty() ? Path.of(System.getProperty("user.home"), ".cache") : Path.of(configured);
    }
}
