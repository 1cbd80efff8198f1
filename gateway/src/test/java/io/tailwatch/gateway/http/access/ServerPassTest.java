package io.tailwatch.gateway.http.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.AuthoritySockets;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.Keys;
import io.tailwatch.transport.tls.Pem;
import io.tailwatch.transport.tls.TlsCredential;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.HttpsURLConnection;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerPassTest {
    private static final Member SERVER = new Member(0, "127.0.0.1", 0, 0);

    @TempDir
    Path folder;

    @AutoClose
    private TestGateway api;

    private Keys keys;
    private TlsCredential own;
    private TlsCredential strange;
    private final long now = System.currentTimeMillis();

    /** The stranger's certificate is also the cluster's public one. */
    @BeforeEach
    void start() throws Exception {
        keys = CertificateAuthority.create(folder, "test")
                .issue(SERVER, folder.resolve("0.pem"), folder.resolve("0.key"));
        Keys others = CertificateAuthority.create(Files.createDirectory(folder.resolve("other")), "other")
                .issue(SERVER, folder.resolve("https.pem"), folder.resolve("https.key"));
        own = TlsCredential.read(keys.cert(), keys.key());
        strange = TlsCredential.read(others.cert(), others.key());
        Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
        api = new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, keys, tokens, SecurityTest.trusting(others));
        api.cluster.now = now;
    }

    private TestGateway.Reply claim(String pass, String url) {
        String body = "{'cluster':'test','successor':'b','urls':['%s'],'confirms':12}".formatted(url);
        return api.send("POST", "/v1/log/successor", body, "Authorization", "Bearer " + pass);
    }

    @Test
    void aServerOfTheAuthorityNeedsNoTokens() {
        api.tokensOutage = "the file is gone";
        String pass = ServerPass.issue(own, "test", now);

        claim(pass, "https://b:1").assertJson("{'tick':12}");
        claim(pass, "http://b:1").assertRefused(400, "https://");
    }

    @Test
    void itOpensOnlyTheLog() {
        api.get("/v1/vehicles/5/path", "Authorization", "Bearer " + ServerPass.issue(own, "test", now))
                .assertRefused(401, "not one of");
    }

    @Test
    void noOtherPassIsTaken() {
        var borrowed = new TlsCredential(own.chain(), strange.key(), own.options());

        claim(ServerPass.issue(strange, "test", now), "https://b:1").assertRefused(403, "no authority");
        claim(ServerPass.issue(borrowed, "test", now), "https://b:1").assertRefused(403, "not signed");
        claim(ServerPass.issue(own, "another", now), "https://b:1").assertRefused(403, "another cluster");
        claim(ServerPass.issue(own, "test", now - 301_000), "https://b:1").assertRefused(403, "expired");
        claim("server.e30.e30.", "https://b:1").assertRefused(403, "malformed");
        api.cluster.now = now + 2 * CertificateAuthority.LIFETIME.toMillis();
        claim(ServerPass.issue(own, "test", api.cluster.now), "https://b:1").assertRefused(403, "not valid now");
    }

    @Test
    void anotherClusterIsShownTheClustersOwnCertificateThoughAPublicOneNamesTheHost() throws Exception {
        var call = (HttpsURLConnection) api.uri("/healthz").toURL().openConnection();
        call.setSSLSocketFactory(new AuthoritySockets(Pem.certificates(keys.caCert())));

        assertThat(call.getResponseCode()).isEqualTo(200);
        call.disconnect();
    }
}
