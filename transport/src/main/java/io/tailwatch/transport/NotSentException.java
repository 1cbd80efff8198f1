package io.tailwatch.transport;

/** A request certainly did not reach its handler. After any other failure of a call, it may have. */
public final class NotSentException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public NotSentException(String message) {
        // No stack trace: thousands are made each second while a server is down.
        super(message, null, false, false);
    }
}
