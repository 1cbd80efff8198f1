package io.tailwatch.transport;

import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.io.IOException;
import java.net.ConnectException;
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

    /** Whether the other machine turned a connection away. Netty throws the same class when this one cannot dial at all. */
    public static boolean isClosedPort(Throwable failure) {
        // The text is in the machine's language, and the number is Linux's.
        return failure instanceof ConnectException
                && String.valueOf(failure.getMessage()).matches("(?s).*(Connection refused|error\\(-111\\)).*");
    }

    /** Whether TLS turned the other side away. Handshakes also fail when one side is silent or has hung up. */
    public static boolean isTlsRefusal(Throwable failure) {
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
