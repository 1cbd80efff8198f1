package io.tailwatch.transport;

import org.jspecify.annotations.Nullable;

/** A call's handler failed, or its connection broke after the request had left. The handler may have acted. */
public final class CallFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CallFailedException(String message, @Nullable Throwable cause) {
        super(message, cause, false, false);
    }
}
