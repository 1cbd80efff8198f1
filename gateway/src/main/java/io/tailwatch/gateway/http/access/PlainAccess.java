package io.tailwatch.gateway.http.access;

import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.http.tokens.TokenSource;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.vertx.core.Handler;
import io.vertx.ext.web.RoutingContext;
import java.util.List;

/** Decides who may make a request outside a cluster. Only the file's own tokens count: no phone's token, and no server's pass. */
public record PlainAccess(TokenSource tokens, AuditLog audit) {
    /** With no rights, any token will do. */
    public Handler<RoutingContext> with(List<Right> rights, Handler<RoutingContext> handler) {
        return request -> {
            try {
                require(request, rights);
            } catch (Refusal refusal) {
                if (refusal.status() == 403) {
                    audit.note(request, 403);
                }
                throw refusal;
            }
            handler.handle(request);
        };
    }

    /** By the tokens as they are now, so a slow request can ask again before it is answered. */
    public void require(RoutingContext request, List<Right> rights) {
        Access.requireKnown(tokens);
        String secret = Access.bearerOf(request.request());
        if (secret == null) {
            throw Access.noToken();
        }
        Tokens.Token token =
                tokens.get().find(secret).orElseThrow(() -> new Refusal(401, "the token is not one of this archive's"));
        request.put(Access.CALLER, new Access.Caller(token, null));
        rights.forEach(right -> Access.requireRight(token, right));
    }
}
