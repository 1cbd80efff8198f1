package io.tailwatch.gateway.http.access;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.crypto.factories.DefaultJWSVerifierFactory;
import com.nimbusds.jose.util.Base64;
import com.nimbusds.jose.util.X509CertChainUtils;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.tls.Pem;
import io.tailwatch.transport.tls.TlsCredential;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPrivateKey;
import java.text.ParseException;
import java.time.Instant;
import java.util.Date;
import java.util.List;

/**
 * How a server proves itself to another cluster of its authority: a JSON Web Token that has its certificate, and is signed
 * with its key. It needs no token, and no handshake that would prompt a browser.
 */
public final class ServerPass {
    /** @param exp Unix seconds */
    private record Claims(String aud, long exp) {}

    static final String PREFIX = "server.";

    /** Two clusters' times differ by far less. */
    static final long LIFE_SECONDS = 300;

    private ServerPass() {}

    public static String issue(TlsCredential own, String toCluster, long nowMillis) {
        try {
            JWSSigner signer =
                    own.key() instanceof ECPrivateKey key ? new ECDSASigner(key) : new RSASSASigner(own.key());
            var pass = new JWSObject(
                    new JWSHeader.Builder(
                                    signer.supportedJWSAlgorithms().iterator().next())
                            .x509CertChain(
                                    List.of(Base64.encode(own.certificate().getEncoded())))
                            .build(),
                    new Payload(Json.write(new Claims(toCluster, nowMillis / 1000 + LIFE_SECONDS))));
            pass.sign(signer);
            return PREFIX + pass.serialize();
        } catch (JOSEException | CertificateException e) {
            throw new IllegalStateException(e);
        }
    }

    static boolean isOne(String text) {
        return text.startsWith(PREFIX);
    }

    /** Gives the authority behind it. It never refuses with 401, by which a caller knows release 0.5.0. */
    static X509Certificate verify(String text, List<X509Certificate> authorities, String cluster, long nowMillis) {
        try {
            JWSObject pass = JWSObject.parse(text.substring(PREFIX.length()));
            X509Certificate server = X509CertChainUtils.parse(pass.getHeader().getX509CertChain())
                    .getFirst();
            X509Certificate authority = authorities.stream()
                    .filter(one -> Pem.isSignedBy(server, one))
                    .findFirst()
                    .orElseThrow(() -> refusal("has a certificate of no authority in this cluster's ca.pem"));
            server.checkValidity(Date.from(Instant.ofEpochMilli(nowMillis)));
            if (!pass.verify(
                    new DefaultJWSVerifierFactory().createJWSVerifier(pass.getHeader(), server.getPublicKey()))) {
                throw refusal("is not signed with its certificate's key");
            }
            Claims claims = Json.read(pass.getPayload().toBytes(), Claims.class);
            requireValid(claims.aud, claims.exp, cluster, nowMillis);
            return authority;
        } catch (CertificateException e) {
            throw refusal("has a certificate that is not valid now");
        } catch (ParseException | JOSEException | RuntimeException e) {
            // The parser also throws unchecked exceptions.
            throw e instanceof Refusal refused ? refused : refusal("is malformed");
        }
    }

    static void requireValid(String audience, long expirySeconds, String cluster, long nowMillis) {
        if (!cluster.equals(audience)) {
            throw refusal("is for another cluster");
        }
        if (expirySeconds <= nowMillis / 1000) {
            throw refusal("has expired: compare the two clusters' clocks");
        }
    }

    static Refusal refusal(String fault) {
        return new Refusal(403, "the calling server's pass " + fault);
    }
}
