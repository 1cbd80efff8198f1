package io.tailwatch.gateway.http.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.wire.Json;
import java.text.ParseException;
import java.util.List;

/**
 * The {@link ServerPass} of clusters without TLS: a keyed hash that proves a token and does not show it. It names the address
 * that it is sent to, so whoever has a server call an address of theirs gets nothing that a cluster would take.
 */
public final class TokenPass {
    /** @param exp Unix seconds */
    private record Claims(String aud, String url, long exp) {}

    private TokenPass() {}

    public static String issue(String secret, String toCluster, String url, long nowMillis) {
        var pass = new JWSObject(
                new JWSHeader(JWSAlgorithm.HS256),
                new Payload(Json.write(new Claims(toCluster, url, nowMillis / 1000 + ServerPass.LIFE_SECONDS))));
        try {
            pass.sign(new MACSigner(keyOf(secret)));
        } catch (JOSEException e) {
            throw new IllegalStateException(e);
        }
        return ServerPass.PREFIX + pass.serialize();
    }

    /** Gives the token behind it. */
    static Tokens.Token verify(String text, Tokens tokens, String cluster, List<String> ownUrls, long nowMillis) {
        try {
            JWSObject pass = JWSObject.parse(text.substring(ServerPass.PREFIX.length()));
            for (Tokens.Token token : tokens.tokens()) {
                if (pass.verify(new MACVerifier(keyOf(token.secret())))) {
                    Claims claims = Json.read(pass.getPayload().toBytes(), Claims.class);
                    ServerPass.requireValid(claims.aud, claims.exp, cluster, nowMillis);
                    if (!ownUrls.contains(claims.url)) {
                        throw ServerPass.refusal("is for an address that is not this cluster's");
                    }
                    return token;
                }
            }
            throw ServerPass.refusal("is made with none of this cluster's tokens");
        } catch (ParseException | JOSEException | RuntimeException e) {
            // The parser also throws unchecked exceptions.
            throw e instanceof Refusal refused ? refused : ServerPass.refusal("is malformed");
        }
    }

    /** At least the 32 bytes that HS256 needs, and unlike the key of a query's token. */
    private static byte[] keyOf(String secret) {
        return ("tailwatch server pass 1\n" + secret).getBytes(UTF_8);
    }
}
