package io.tailwatch.control;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Row rows} in order of id. There are millions, so they stay encoded, a few in a block, and a checkpoint
 * copies the blocks as they are. Every replica therefore has the same blocks. Immutable.
 *
 * @param bytes what they cost a server
 * @param sweptThrough the id after which the next sweep begins
 */
record RowTable(SortedTree<Block> blocks, int blockCount, long bytes, long sweptThrough) {
    /** All rows of an id are in one block. */
    @SuppressWarnings("ArrayRecordComponent")
    record Block(long firstId, byte[] encoded) {
        List<Row> rows() {
            return RowCodec.decode(encoded);
        }

        /** In the heap and in two checkpoints. */
        long bytes() {
            return BYTES_TO_HOLD_A_BLOCK + 3L * encoded.length;
        }
    }

    // All of these are part of the log's format.
    private static final int BLOCK_ROWS = 32;
    private static final int BYTES_TO_HOLD_A_BLOCK = 64;
    private static final int SWEEPS_TO_PASS_OVER_ALL = 300;
    private static final int LEAST_BLOCKS_SWEPT = 64;

    private static final Comparator<Block> BY_ID = Comparator.comparingLong(Block::firstId);

    private static final byte[] NO_ROWS = RowCodec.encode(List.of());

    static final RowTable EMPTY = of(List.of(), -1);

    private static RowTable of(List<Block> blocks, long sweptThrough) {
        return new RowTable(
                SortedTree.of(BY_ID, blocks),
                blocks.size(),
                blocks.stream().mapToLong(Block::bytes).sum(),
                sweptThrough);
    }

    List<Row> of(long id) {
        List<Row> rows = new ArrayList<>(1);
        for (RowCodec run = runAt(id); run.next() && run.id() <= id; ) {
            if (run.id() == id) {
                rows.add(run.row());
            }
        }
        return rows;
    }

    OptionalLong idAfter(long id) {
        for (RowCodec run = runAt(id); run.next(); ) {
            if (run.id() > id) {
                return OptionalLong.of(run.id());
            }
        }
        return blocksAfter(id, 1).stream().mapToLong(Block::firstId).findFirst();
    }

    /** Gives the id these rows and no others. */
    RowTable with(long id, List<Row> own) {
        Block at = blockAt(id);
        Block block = at == null ? blocks.first() : at;
        List<Row> rows = block == null ? new ArrayList<>() : block.rows();
        rows.removeIf(row -> row.id() == id);
        int place = 0;
        while (place < rows.size() && rows.get(place).id() < id) {
            place++;
        }
        rows.addAll(place, own);
        return replacing(block == null ? List.of() : List.of(block), rows, sweptThrough);
    }

    /** Passes over the next few rows, and drops those that the test accepts. Thin blocks are joined on the way. */
    RowTable sweeping(Predicate<Row> drop) {
        int most = Math.max(LEAST_BLOCKS_SWEPT, blockCount / SWEEPS_TO_PASS_OVER_ALL);
        List<Block> swept = blocksAfter(sweptThrough, most);
        List<Row> rows = new ArrayList<>();
        swept.forEach(block -> rows.addAll(block.rows()));
        long through = swept.size() < most ? -1 : rows.getLast().id();
        return rows.removeIf(drop) ? replacing(swept, rows, through) : new RowTable(blocks, blockCount, bytes, through);
    }

    private RowCodec runAt(long id) {
        Block block = blockAt(id);
        return new RowCodec(block == null ? NO_ROWS : block.encoded());
    }

    private @Nullable Block blockAt(long id) {
        return blocks.lastIn(block -> block.firstId() > id ? 1 : 0);
    }

    private List<Block> blocksAfter(long id, int most) {
        List<Block> found = new ArrayList<>();
        blocks.scan(block -> block.firstId() > id ? 0 : -1, block -> found.add(block) && found.size() < most);
        return found;
    }

    private RowTable replacing(List<Block> old, List<Row> rows, long through) {
        SortedTree<Block> tree = blocks;
        int count = blockCount - old.size();
        long total = bytes;
        for (Block block : old) {
            // Most changes only give a block other bytes.
            tree = !rows.isEmpty() && rows.getFirst().id() == block.firstId() ? tree : tree.without(block);
            total -= block.bytes();
        }
        for (int from = 0, to; from < rows.size(); from = to, count++) {
            int left = rows.size() - from;
            to = from + left / Math.ceilDiv(left, BLOCK_ROWS);
            while (to < rows.size() && rows.get(to).id() == rows.get(to - 1).id()) {
                to++;
            }
            Block block = new Block(rows.get(from).id(), RowCodec.encode(rows.subList(from, to)));
            tree = tree.with(block);
            total += block.bytes();
        }
        return new RowTable(tree, count, total, through);
    }

    void write(ByteWriter out) {
        out.signed(sweptThrough).unsigned(blockCount);
        blocks.forEachIn(_ -> 0, block -> out.unsigned(block.firstId()).block(block.encoded()));
    }

    static RowTable read(ByteReader in) {
        long sweptThrough = in.signed();
        List<Block> blocks = new ArrayList<>();
        for (int left = in.unsignedInt(); left > 0; left--) {
            blocks.add(new Block(in.unsigned(), in.block()));
        }
        return of(blocks, sweptThrough);
    }
}
