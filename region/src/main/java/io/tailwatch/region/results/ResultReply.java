package io.tailwatch.region.results;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.store.Scratch;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A store's answer to a {@link ResultRequest}. It begins with the first tick after the wanted ones that the store holds, and the servers that it misses.
 * Then, for each part, come its label, the wanted records each behind its length, and a zero. It is empty if the store lacks the request's list of queries.
 */
final class ResultReply {
    /** What a reply says besides its records. */
    record Summary(long nextHeldTick, Set<Integer> missed, int parts) {}

    static final byte[] LACKS_THE_LIST = {};

    private record Section(byte[] head, PackedResults.Selection records) {}

    private static final byte[] NO_MORE = new byte[ResultRun.LENGTH_BYTES];

    private ResultReply() {}

    /** A damaged part is left out. */
    static byte[] encode(
            QueryKeys queries, long nextHeldTick, Set<Integer> missed, List<Part> parts, List<PackedResults> results) {

        List<Section> sections = new ArrayList<>(parts.size());
        ByteWriter opening = new ByteWriter(16).unsigned(nextHeldTick).unsigned(missed.size());
        missed.forEach(opening::unsigned);
        int size = opening.size();
        for (int i = 0; i < parts.size(); i++) {
            Part.Label label = parts.get(i).label;
            try {
                var section = new Section(
                        label.write(new ByteWriter(48)).toArray(),
                        results.get(i).select(queries));
                sections.add(section);
                size += section.head.length + section.records.size() + ResultRun.LENGTH_BYTES;
            } catch (Scratch.DamagedException _) {
                // Its backup holder has it.
            }
        }
        ByteWriter out = ByteWriter.ofSize(size).raw(opening.array(), 0, opening.size());
        for (Section section : sections) {
            int start = out.size();
            try {
                section.records.write(out.raw(section.head, 0, section.head.length));
                out.raw(NO_MORE, 0, NO_MORE.length);
            } catch (Scratch.DamagedException _) {
                out.truncate(start);
            }
        }
        return out.toArray();
    }

    /** @param ticks those that were asked for, which take the records */
    static Summary read(byte[] reply, List<TickResults> ticks) {
        long firstTick = ticks.getFirst().tick();
        return read(
                reply, (part, in) -> ticks.get((int) (part.tick() - firstTick)).accept(part, in));
    }

    /** @param taker reads a part's records, and the zero after them */
    static Summary read(byte[] reply, BiConsumer<Part.Label, ByteReader> taker) {
        ByteReader in = new ByteReader(reply);
        long nextHeldTick = in.unsigned();
        Set<Integer> missed =
                Stream.generate(in::unsignedInt).limit(in.unsignedInt()).collect(Collectors.toSet());
        int parts = 0;
        for (; in.hasMore(); parts++) {
            taker.accept(Part.Label.read(in), in);
        }
        return new Summary(nextHeldTick, missed, parts);
    }
}
