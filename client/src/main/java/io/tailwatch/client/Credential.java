package io.tailwatch.client;

import org.jspecify.annotations.Nullable;

/** A token, or none, and what the servers have said of it. */
final class Credential {
    final @Nullable String token;
    final TokenRefusals refusals = new TokenRefusals();

    Credential(@Nullable String token) {
        this.token = token;
    }
}
