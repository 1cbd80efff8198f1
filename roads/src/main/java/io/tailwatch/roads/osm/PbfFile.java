package io.tailwatch.roads.osm;

import crosby.binary.BinaryParser;
import crosby.binary.Fileformat;
import crosby.binary.Osmformat;
import crosby.binary.file.BlockInputStream;
import crosby.binary.file.FileBlock;
import crosby.binary.file.FileBlockPosition;
import io.tailwatch.model.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.InflaterInputStream;

/** One pass over an OpenStreetMap PBF file. */
final class PbfFile extends BinaryParser {
    private static final Set<String> KNOWN_FEATURES = Set.of("OsmSchema-V0.6", "DenseNodes", "LocationsOnWays");

    private final Path file;
    private final FileChannel channel;
    private final OsmVisitor visitor;
    private long wholeBytes;

    private PbfFile(Path file, FileChannel channel, OsmVisitor visitor) {
        this.file = file;
        this.channel = channel;
        this.visitor = visitor;
    }

    static void read(Path file, OsmVisitor visitor) {
        try (FileChannel channel = FileChannel.open(file)) {
            PbfFile pass = new PbfFile(file, channel, visitor);
            new BlockInputStream(Channels.newInputStream(channel), pass).process();
            // The library takes any end of input as the end of the file, even in the middle of a block.
            if (pass.wholeBytes != channel.size()) {
                throw new BadInputException(
                        "%s: cut off or not a PBF file: only the first %d of its %d bytes are whole blocks"
                                .formatted(file, pass.wholeBytes, channel.size()));
            }
        } catch (BadInputException e) {
            throw e;
        } catch (NullPointerException e) {
            // The library leaves a block empty if it does not know its compression.
            throw new BadInputException(
                    file
                            + ": only zlib blocks are read, not LZ4 or Zstandard; convert it with: osmium cat FILE -o roads.osm.pbf",
                    e);
        } catch (IOException | RuntimeException e) {
            throw new BadInputException(file + ": cannot be read as an OpenStreetMap PBF file: " + e.getMessage(), e);
        }
    }

    @Override
    public boolean skipBlock(FileBlockPosition block) {
        try {
            requireUndamaged(block.getDatasize());
        } catch (IOException e) {
            throw new UncheckedIOException("a block is damaged or cut off: " + e.getMessage(), e);
        }
        return false;
    }

    /** The library unpacks only as many bytes as it expects, and so can stop short of the block's checksum. */
    private void requireUndamaged(int bytes) throws IOException {
        if (bytes > channel.size() - channel.position()) {
            return;
        }
        ByteBuffer stored = ByteBuffer.allocate(bytes);
        channel.read(stored, channel.position());
        Fileformat.Blob blob = Fileformat.Blob.parseFrom(stored.flip());
        if (blob.hasZlibData()) {
            try (InputStream plain = new InflaterInputStream(blob.getZlibData().newInput())) {
                plain.transferTo(OutputStream.nullOutputStream());
            }
        }
    }

    @Override
    public void handleBlock(FileBlock block) {
        super.handleBlock(block);
        try {
            wholeBytes = channel.position();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    protected void parse(Osmformat.HeaderBlock header) {
        for (String feature : header.getRequiredFeaturesList()) {
            if (!KNOWN_FEATURES.contains(feature)) {
                throw new BadInputException(file + ": needs the PBF feature " + feature + ", which is not supported");
            }
        }
    }

    @Override
    protected void parseNodes(List<Osmformat.Node> nodes) {
        for (Osmformat.Node node : nodes) {
            visitor.node(node.getId(), parseLat(node.getLat()), parseLon(node.getLon()));
            if (node.getKeysCount() > 0) {
                visitor.nodeTags(node.getId(), tags(node.getKeysList(), node.getValsList()));
            }
        }
    }

    @Override
    protected void parseDense(Osmformat.DenseNodes nodes) {
        long id = 0;
        long lat = 0;
        long lon = 0;
        int tag = 0;
        for (int i = 0; i < nodes.getIdCount(); i++) {
            id += nodes.getId(i);
            lat += nodes.getLat(i);
            lon += nodes.getLon(i);
            visitor.node(id, parseLat(lat), parseLon(lon));
            // Each node's keys and values alternate, and end with a 0. A block with no tags has none of that.
            Map<String, String> tags = new HashMap<>();
            for (; tag < nodes.getKeysValsCount() && nodes.getKeysVals(tag) != 0; tag += 2) {
                tags.put(getStringById(nodes.getKeysVals(tag)), getStringById(nodes.getKeysVals(tag + 1)));
            }
            tag++;
            if (!tags.isEmpty()) {
                visitor.nodeTags(id, tags);
            }
        }
    }

    private Map<String, String> tags(List<Integer> keys, List<Integer> values) {
        Map<String, String> tags = new HashMap<>();
        for (int i = 0; i < keys.size(); i++) {
            tags.put(getStringById(keys.get(i)), getStringById(values.get(i)));
        }
        return tags;
    }

    @Override
    protected void parseWays(List<Osmformat.Way> ways) {
        for (Osmformat.Way way : ways) {
            long[] nodeIds = new long[way.getRefsCount()];
            long id = 0;
            for (int i = 0; i < nodeIds.length; i++) {
                id += way.getRefs(i);
                nodeIds[i] = id;
            }
            visitor.way(tags(way.getKeysList(), way.getValsList()), nodeIds);
            parseLocations(way, nodeIds);
        }
    }

    /** A file with locations on ways leaves out the nodes that have no tags. An unknown location is off the globe. */
    private void parseLocations(Osmformat.Way way, long[] nodeIds) {
        long lat = 0;
        long lon = 0;
        for (int i = 0; i < way.getLatCount(); i++) {
            lat += way.getLat(i);
            lon += way.getLon(i);
            if (Math.abs(parseLat(lat)) <= 90) {
                visitor.node(nodeIds[i], parseLat(lat), parseLon(lon));
            }
        }
    }

    @Override
    protected void parseRelations(List<Osmformat.Relation> relations) {}

    @Override
    public void complete() {}
}
