package io.tailwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import java.io.UncheckedIOException;
import java.text.ParseException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Short-lived tokens for one query, as JSON Web Tokens. Each is signed with the secret of the token that asked for it,
 * so every server can check it with nothing stored, and revoking that token revokes all that it gave out.
 */
final class QueryTokens {
    /**
     * A token's claims. Ids are text, because JavaScript's numbers cannot hold them.
     *
     * @param exp Unix seconds
     * @param origin the one site whose pages may use it
     * @param paths whether it reads its matches' paths
     */
    record Grant(
            String query,
            String rider,
            long firstTick,
            long exp,
            @Nullable String origin,
            boolean paths) {
        static Grant of(StandingQuery standing, long exp, @Nullable String origin, boolean paths) {
            return new Grant(
                    Long.toString(standing.query().id()),
                    Long.toString(standing.query().rider()),
                    standing.firstTick(),
                    exp,
                    origin,
                    paths);
        }

        long millisLeftAt(long nowMillis) {
            return exp * 1000 - nowMillis;
        }

        /** False for any other query that has had the id, before or since. */
        boolean isFor(StandingQuery standing) {
            return equals(of(standing, exp, origin, paths));
        }
    }

    record Signed(Tokens.Token issuer, Grant grant) {}

    private final Tokens tokens;
    private final String clusterId;

    QueryTokens(Tokens tokens, String clusterId) {
        this.tokens = tokens;
        this.clusterId = clusterId;
    }

    String issue(Tokens.Token issuer, Grant grant) {
        JWSObject token = new JWSObject(new JWSHeader(JWSAlgorithm.HS256), new Payload(Json.write(grant)));
        try {
            token.sign(new MACSigner(keyOf(issuer)));
        } catch (JOSEException e) {
            throw new IllegalStateException(e);
        }
        return token.serialize();
    }

    /** Empty unless one of this cluster's tokens with the right to queries has signed it. It may have expired. */
    Optional<Signed> verify(String text) {
        try {
            JWSObject token = JWSObject.parse(text);
            for (Tokens.Token issuer : tokens.tokens()) {
                if (issuer.rights().contains(Tokens.Right.QUERY) && token.verify(new MACVerifier(keyOf(issuer)))) {
                    return Optional.of(
                            new Signed(issuer, Json.read(token.getPayload().toBytes(), Grant.class)));
                }
            }
            return Optional.empty();
        } catch (ParseException | JOSEException | UncheckedIOException notOurs) {
            return Optional.empty();
        }
    }

    /** At least the 32 bytes that HS256 needs, and of no use in another cluster that has the same secret. */
    private byte[] keyOf(Tokens.Token issuer) {
        return ("tailwatch query token 1\n" + clusterId + "\n" + issuer.secret()).getBytes(UTF_8);
    }
}
