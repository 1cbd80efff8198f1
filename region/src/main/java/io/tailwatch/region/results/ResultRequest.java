package io.tailwatch.region.results;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks a store for results. It answers once it has news, or after the wait once it has no more to come.
 *
 * @param needMillis how long before the deadline the gateway stops waiting, or 0 if it is not held to that
 * @param origins the servers whose parts are wanted, or none for all. In a healthy tick copies would only repeat their origins.
 * @param relays the servers near the gateway, which it asks for this distant one's parts too. It wants none that they are sent.
 * @param seen by search, the parts that the gateway has had
 * @param fetch names all of a gateway's requests for these ticks
 * @param queries null if the store has just sent parts for them, and so keeps them under that name
 */
record ResultRequest(
        long fromTick,
        int ticks,
        long waitMillis,
        long needMillis,
        Set<Integer> origins,
        Set<Integer> relays,
        Map<Long, BitSet> seen,
        long fetch,
        @Nullable QueryKeys queries) {

    boolean wants(Part.Label part) {
        BitSet had = seen.get(part.search());
        return (origins.isEmpty() || origins.contains(part.origin())) && (had == null || !had.get(part.index()));
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter(64).unsigned(fromTick).unsigned(ticks).unsigned(waitMillis);
        out.unsigned(needMillis).unsigned(origins.size());
        origins.forEach(out::unsigned);
        out.unsigned(relays.size());
        relays.forEach(out::unsigned);
        out.unsigned(seen.size());
        seen.forEach((search, parts) -> out.signed(search).block(parts.toByteArray()));
        out.signed(fetch);
        return (queries == null ? out : out.block(queries.encoded())).toArray();
    }

    private static Set<Integer> serversIn(ByteReader in) {
        return Stream.generate(in::unsignedInt).limit(in.unsignedInt()).collect(Collectors.toSet());
    }

    static ResultRequest decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        long fromTick = in.unsigned();
        int ticks = in.unsignedInt();
        long waitMillis = in.unsigned();
        long needMillis = in.unsigned();
        Set<Integer> origins = serversIn(in);
        Set<Integer> relays = serversIn(in);
        Map<Long, BitSet> seen = new HashMap<>();
        for (int left = in.unsignedInt(); left > 0; left--) {
            seen.put(in.signed(), BitSet.valueOf(in.block()));
        }
        return new ResultRequest(
                fromTick,
                ticks,
                waitMillis,
                needMillis,
                origins,
                relays,
                seen,
                in.signed(),
                in.hasMore() ? new QueryKeys(in.block()) : null);
    }
}
