package io.tailwatch.region.tick;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;

/** Adds up what each city's queries need in all regions. It travels with heartbeats, so the others' part is a tick old. */
record CityDemands(Liveness liveness, int self) {
    private static final String SUBJECT = "demand";

    long[] withOthers(long[] here) {
        ByteWriter out = new ByteWriter(32);
        for (int city = 0; city < here.length; city++) {
            if (here[city] > 0) {
                out.unsigned(city).unsigned(here[city]);
            }
        }
        liveness.gossip(SUBJECT, out.toArray());
        long[] all = here.clone();
        for (Member member : liveness.members()) {
            if (member.id() != self && liveness.isUp(member.id())) {
                liveness.announced(member.id(), SUBJECT).ifPresent(said -> {
                    for (ByteReader in = new ByteReader(said); in.hasMore(); ) {
                        all[in.unsignedInt()] += in.unsigned();
                    }
                });
            }
        }
        return all;
    }
}
