package io.tailwatch.gateway.http.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import java.text.ParseException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Short-lived tokens for one query, as JSON Web Tokens. Each is signed with the secret of the token that asked for it,
 * so every server can check it with nothing stored, and revoking that token revokes all that it gave out.
 */
public final class QueryTokens {
    /**
     * A token's claims. Ids are text, because JavaScript's numbers cannot hold them.
     *
     * @param addedVersion a token of an earlier release has none, and reads as 0 like that release's queries
     * @param exp Unix seconds
     * @param origin the one site whose pages may use it, or null if any may
     * @param paths whether it reads its matches' paths
     */
    public record Grant(
            String query,
            String rider,
            long firstTick,
            long addedVersion,
            long exp,
            @Nullable String origin,
            boolean paths) {
        static Grant of(StandingQuery standing, long exp, @Nullable String origin, boolean paths) {
            return new Grant(
                    Long.toString(standing.query().id()),
                    Long.toString(standing.query().rider()),
                    standing.firstTick(),
                    standing.addedVersion(),
                    exp,
                    origin,
                    paths);
        }

        long millisLeftAt(long nowMillis) {
            return exp * 1000 - nowMillis;
        }

        /** False for any other query that has had the id, before or since. */
        public boolean isFor(StandingQuery standing) {
            return query.equals(Long.toString(standing.query().id()))
                    && rider.equals(Long.toString(standing.query().rider()))
                    && hasVersionOf(standing);
        }

        /** A restore keeps versions, and may renumber ticks. So the first tick counts only where there is no version. */
        private boolean hasVersionOf(StandingQuery standing) {
            if (addedVersion != StandingQuery.NO_VERSION) {
                return standing.addedVersion() == addedVersion;
            }
            return standing.firstTick() == firstTick
                    && (standing.addedVersion() == addedVersion
                            || standing.addedVersion() == QueryBook.standInVersion(firstTick));
        }
    }

    record Signed(Tokens.Token issuer, Grant grant) {}

    private final Tokens tokens;
    private final String clusterId;

    public QueryTokens(Tokens tokens, String clusterId) {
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
                    Grant grant = Json.read(token.getPayload().toBytes(), Grant.class);
                    return Optional.of(new Signed(issuer, grant));
                }
            }
            return Optional.empty();
        } catch (ParseException | JOSEException | RuntimeException notOurs) {
            // The parser also throws unchecked exceptions, as for a header that is JSON's null.
            return Optional.empty();
        }
    }

    /** The same for all of one query's tokens from that issuer. Their holders cannot work it out. */
    public byte[] secretOfRide(Tokens.Token issuer, Grant grant) {
        long life = grant.addedVersion != StandingQuery.NO_VERSION ? grant.addedVersion : grant.firstTick;
        return ("tailwatch ride 1\n%s\n%s\n%s\n".formatted(grant.query, grant.rider, life)
                        + new String(keyOf(issuer), UTF_8))
                .getBytes(UTF_8);
    }

    /** At least the 32 bytes that HS256 needs, and of no use in an unrelated cluster that has the same secret. */
    private byte[] keyOf(Tokens.Token issuer) {
        return ("tailwatch query token 1\n" + tokens.signingId(clusterId) + "\n" + issuer.secret()).getBytes(UTF_8);
    }
}
