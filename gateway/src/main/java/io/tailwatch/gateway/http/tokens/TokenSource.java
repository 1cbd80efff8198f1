package io.tailwatch.gateway.http.tokens;

import java.util.Optional;

/** The tokens that a gateway accepts now. */
public interface TokenSource {
    /** The same object for as long as nothing changes. */
    Tokens get();

    /** Why it cannot be told whether any token still holds. None is accepted meanwhile. */
    default Optional<String> outage() {
        return Optional.empty();
    }
}
