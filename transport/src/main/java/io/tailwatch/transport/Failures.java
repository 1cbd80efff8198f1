package io.tailwatch.transport;

import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/** Looks through the wrappers that futures put round a failure. */
public final class Failures {
    private Failures() {}

    public static Throwable cause(Throwable failure) {
        Throwable cause = failure.getCause();
        boolean wrapper = failure instanceof CompletionException || failure instanceof ExecutionException;
        return wrapper && cause != null ? cause(cause) : failure;
    }

    /** Whether TLS turned the other side away. Handshakes also fail when one side is silent or has hung up. */
    static boolean isTlsRefusal(Throwable failure) {
        boolean tls = false;
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof SslHandshakeTimeoutException
                    || (cause instanceof IOException && !(cause instanceof SSLException))) {
                return false;
            }
            tls |= cause instanceof SSLHandshakeException || cause instanceof NotSslRecordException;
        }
        return tls;
    }
}
