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
 * @param origins the servers whose parts are wanted, or none for all. In a healthy tick copies would only repeat their origins.
 * @param relays the servers near the gateway, which it asks for this distant one's parts too. It wants none that they are sent.
 * @param seen by search, the parts that the gateway has had
 * @param fetch names all of a gateway's requests for these ticks
 * @param queries null if the store has been sent them with a wait, and so keeps them under that name
 */
record ResultRequest(
        long fromTick,
        int ticks,
        long waitMillis,
        Gateway gateway,
        Set<Integer> origins,
        Set<Integer> relays,
        Map<Long, BitSet> seen,
        long fetch,
        @Nullable Queries queries) {

    /**
     * The one that asks.
     *
     * @param needMillis how long before the deadline it stops waiting, or 0 if it is not held to that
     */
    record Gateway(int id, long needMillis) {}

    /**
     * Those of a {@link StandingList}, and some more.
     *
     * @param listed none if the store has been sent them before
     */
    record Queries(long list, QueryKeys listed, QueryKeys additions) {
        static final long NO_LIST = 0;

        static Queries only(QueryKeys keys) {
            return new Queries(NO_LIST, QueryKeys.NONE, keys);
        }
    }

    boolean wants(Part.Label part) {
        BitSet had = seen.get(part.search());
        return (origins.isEmpty() || origins.contains(part.origin())) && (had == null || !had.get(part.index()));
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter(64).unsigned(fromTick).unsigned(ticks).unsigned(waitMillis);
        out.unsigned(gateway.id).unsigned(gateway.needMillis);
        out.unsigned(origins.size());
        origins.forEach(out::unsigned);
        out.unsigned(relays.size());
        relays.forEach(out::unsigned);
        out.unsigned(seen.size());
        seen.forEach((search, parts) -> out.signed(search).block(parts.toByteArray()));
        out.signed(fetch);
        if (queries != null) {
            out.unsigned(queries.list).block(queries.listed.encoded()).block(queries.additions.encoded());
        }
        return out.toArray();
    }

    private static Set<Integer> serversIn(ByteReader in) {
        return Stream.generate(in::unsignedInt).limit(in.unsignedInt()).collect(Collectors.toSet());
    }

    static ResultRequest decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        long fromTick = in.unsigned();
        int ticks = in.unsignedInt();
        long waitMillis = in.unsigned();
        Gateway gateway = new Gateway(in.unsignedInt(), in.unsigned());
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
                gateway,
                origins,
                relays,
                seen,
                in.signed(),
                in.hasMore() ? new Queries(in.unsigned(), new QueryKeys(in.block()), new QueryKeys(in.block())) : null);
    }
}
