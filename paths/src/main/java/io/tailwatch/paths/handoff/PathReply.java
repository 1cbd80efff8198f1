package io.tailwatch.paths.handoff;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What turns the share a reader holds into the one it wants. Both ends list a share in order of vehicle id, so paths
 * that stay need no name.
 *
 * @param positions how many the shard has in the tick, for all regions together
 * @param hasNames whether any of the shard's vehicles has a name
 * @param count the paths in the wanted share
 * @param digest the sum of {@link #digestOf} over them
 * @param departures indexes into the held list, ascending
 * @param arrivals vehicle ids, ascending
 * @param migrated how many arrivals were live at the held tick
 * @param steps for each tick after the held one, a new point for each path that stays
 * @param windows each arrival's path, by {@link WindowCodec}. Decoding adds its slack.
 */
record PathReply(
        long tick,
        long epoch,
        long mapNumber,
        int positions,
        boolean hasNames,
        int count,
        long digest,
        int[] departures,
        long[] arrivals,
        int migrated,
        List<Steps> steps,
        byte[] windows) {

    static long digestOf(long vehicle) {
        return HashCommon.murmurHash3(vehicle + 1);
    }

    boolean isFor(PathRequest asked) {
        return tick == asked.want().tick() && epoch == asked.want().own().epoch() && mapNumber == asked.mapNumber();
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter(80 + 3 * departures.length + 9 * arrivals.length);
        new PathCount(arrivals.length, false)
                .write(out)
                .signed(tick)
                .signed(epoch - tick)
                .signed(mapNumber)
                .unsigned(positions)
                .unsigned(hasNames ? 1 : 0)
                .unsigned(count)
                .unsigned(digest);
        out.unsigned(departures.length);
        for (int i = 0; i < departures.length; i++) {
            out.unsigned(departures[i] - (i == 0 ? 0 : departures[i - 1]));
        }

        for (int i = 0; i < arrivals.length; i++) {
            out.unsigned(arrivals[i] - (i == 0 ? 0 : arrivals[i - 1]));
        }
        out.unsigned(migrated).unsigned(steps.size()).unsigned(windows.length);
        // The large parts are copied once, into an array of the right size.
        ByteWriter whole = ByteWriter.ofSize(out.size()
                + windows.length
                + steps.stream().mapToInt(Steps::bytes).sum());
        whole.raw(out.array(), 0, out.size()).raw(windows, 0, windows.length);
        steps.forEach(step -> step.write(whole));
        return whole.toArray();
    }

    static PathReply decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        long[] arrivals = new long[Math.toIntExact(PathCount.read(in).arrivals())];
        long tick = in.signed();
        long epoch = tick + in.signed();
        long mapNumber = in.signed();
        int positions = in.unsignedInt();
        boolean hasNames = in.unsigned() == 1;
        int count = in.unsignedInt();
        long digest = in.unsigned();
        int[] departures = new int[in.unsignedInt()];
        for (int i = 0; i < departures.length; i++) {
            departures[i] = in.unsignedInt() + (i == 0 ? 0 : departures[i - 1]);
        }

        for (int i = 0; i < arrivals.length; i++) {
            arrivals[i] = in.unsigned() + (i == 0 ? 0 : arrivals[i - 1]);
        }
        int migrated = in.unsignedInt();
        int ticks = in.unsignedInt();
        int windowBytes = in.unsignedInt();
        int windowsAt = in.skip(windowBytes);
        byte[] windows = Arrays.copyOfRange(bytes, windowsAt, windowsAt + windowBytes + WindowCodec.SLACK);
        List<Steps> steps =
                IntStream.range(0, ticks).mapToObj(_ -> Steps.read(in)).toList();
        return new PathReply(
                tick,
                epoch,
                mapNumber,
                positions,
                hasNames,
                count,
                digest,
                departures,
                arrivals,
                migrated,
                steps,
                windows);
    }
}
