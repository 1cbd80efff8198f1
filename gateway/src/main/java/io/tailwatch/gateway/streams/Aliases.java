package io.tailwatch.gateway.streams;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Names;
import io.tailwatch.model.Result;
import io.tailwatch.model.wire.PackedEvent;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * What one ride's phone is told in place of its matches' numbers. A name's number is a public hash, so a plate could be found
 * from it by trying them all. See journal/bugs/security/phone-finds-a-plate.md.
 */
public record Aliases(SecretKeySpec key) {
    private static final String HMAC = "HmacSHA256";

    /** The secret must be the same on every server, and another for each ride. */
    public static Aliases of(byte[] secret) {
        return new Aliases(new SecretKeySpec(secret, HMAC));
    }

    /** It is for one query's events, which are small enough to decode. The ranks stay. */
    PackedEvent applyTo(PackedEvent event) {
        if (Arrays.stream(event.vehicles()).noneMatch(Names::mayHaveName)) {
            return event;
        }
        Mac mac = newMac();
        FeedEvent copy = event.decoded();
        for (Result result : copy.results()) {
            long[] vehicles = result.vehicles();
            Arrays.setAll(vehicles, i -> Names.mayHaveName(vehicles[i]) ? aliasOf(vehicles[i], mac) : vehicles[i]);
        }
        return PackedEvent.of(copy);
    }

    /** Among the names' numbers, so that it is never a small plain one. */
    private static long aliasOf(long vehicle, Mac mac) {
        byte[] digest =
                mac.doFinal(ByteBuffer.allocate(Long.BYTES).putLong(vehicle).array());
        return Names.numberOf(ByteBuffer.wrap(digest).getLong());
    }

    private Mac newMac() {
        try {
            Mac mac = Mac.getInstance(HMAC);
            mac.init(key);
            return mac;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java has " + HMAC, e);
        }
    }
}
