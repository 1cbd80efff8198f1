package io.tailwatch.gateway.http.access;

import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.Schedule;
import java.net.http.HttpClient;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenPassTest {
    @AutoClose
    private TestGateway api;

    private Tokens tokens;
    private String admin;
    private String url;

    @BeforeEach
    void start(@TempDir Path folder) {
        tokens = Tokens.create(folder.resolve("tokens.json"));
        admin = tokens.secretWith(Right.ADMIN).orElseThrow();
        api = new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder());
        url = api.uri("").toString();
    }

    private TestGateway.Reply claim(String pass) {
        String body = "{'cluster':'test','successor':'b','urls':['http://b:1'],'confirms':12}";
        return api.send("POST", "/v1/log/successor", body, "Authorization", "Bearer " + pass);
    }

    @Test
    void itHasItsTokensRightsAndOnlyInTheLog() {
        String pass = TokenPass.issue(admin, "test", url, api.cluster.now);

        claim(pass).assertJson("{'tick':12}");
        api.get("/v1/log", "Authorization", "Bearer " + pass).assertRefused(403, "export");
        api.get("/v1/status", "Authorization", "Bearer " + pass).assertRefused(401, "not one of");
    }

    @Test
    void oneThatWasSentToAnotherAddressOpensNothing() {
        String caught =
                TokenPass.issue(tokens.secretWith(Right.EXPORT).orElseThrow(), "test", "http://b:1", api.cluster.now);

        api.get("/v1/log", "Authorization", "Bearer " + caught).assertRefused(403, "address");
    }

    @Test
    void noOtherPassIsTaken() {
        claim(TokenPass.issue("the secret of a stranger", "test", url, api.cluster.now))
                .assertRefused(403, "none of");
        claim(TokenPass.issue(admin, "another", url, api.cluster.now)).assertRefused(403, "another cluster");
        claim(TokenPass.issue(admin, "test", url, api.cluster.now - 301_000)).assertRefused(403, "expired");
        claim("server.e30.e30.").assertRefused(403, "malformed");
    }
}
