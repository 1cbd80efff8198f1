package io.tailwatch.client;

import io.tailwatch.model.wire.ApiNames;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpConnectTimeoutException;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * What one server said to one attempt.
 *
 * @param hidesOutcome whether the request may have taken effect without this reply saying so
 * @param notOwner the id of the server's cluster if it refused because the tick is another's, else empty
 * @param closesInMillis how long before their tick's close positions arrived
 */
record Reply(URI server, int status, byte[] body, boolean hidesOutcome, String notOwner, OptionalLong closesInMillis) {

    /** Stands for a server whose certificate is not trusted, which no retry there will mend. */
    private static final int UNTRUSTED = 495;

    /** Stands for a request that cannot be made, as after the client's close, or a reply that cannot be read. */
    private static final int UNUSABLE = 494;

    static final int UNKNOWN_TOKEN = 401;

    /** Stands for a 401 that another server behind the same address may not give. */
    private static final int TOKEN_IN_DOUBT = 493;

    private static final int CONFLICT = 409;

    /** Stands for the 409 of a server that is not of the cluster which the request names. */
    private static final int OTHER_CLUSTER = 492;

    private static final int COME_AGAIN = 408;

    static final int TOO_LARGE = 413;

    static Reply of(URI server, int status, byte[] body) {
        return of(server, status, body, "");
    }

    static Reply of(URI server, int status, byte[] body, String notOwner) {
        return new Reply(server, status, body, status >= 500 && status != 503, notOwner, OptionalLong.empty());
    }

    /**
     * @param header gives each of the reply's headers, and empty text for one that it lacks
     * @param cluster the one that the request named
     */
    static Reply of(URI server, int status, byte[] body, UnaryOperator<String> header, @Nullable String cluster) {
        String its = header.apply(ApiNames.CLUSTER_HEADER);
        return status == CONFLICT && cluster != null && !its.isEmpty() && !its.equals(cluster)
                ? of(server, OTHER_CLUSTER, body)
                : of(server, status, body, header.apply(ApiNames.NOT_OWNER_HEADER));
    }

    static Reply failed(URI server, Exception cause) {
        if (isCausedBy(cause, CertificateExpiredException.class)) {
            // The other servers' certificates may be younger.
            return problem(server, ClientException.NO_REPLY, "its certificate has expired", false);
        }
        if (cause instanceof SSLHandshakeException && isCausedBy(cause, CertificateException.class)) {
            return problem(server, UNTRUSTED, "its certificate is not trusted; give the cluster's ca.pem", false);
        }
        boolean neverSent = cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException;
        return problem(server, ClientException.NO_REPLY, neverSent ? "cannot connect" : cause.toString(), !neverSent);
    }

    /** A query's last tick ends its stream too, so this is worth repeating but no fault of the server's. */
    static Reply streamEnded(URI server) {
        return comeAgain(server, "it ended the stream");
    }

    /** The client had no turn for this server, which is no fault of the server's. */
    static Reply noTurn(URI server) {
        return comeAgain(server, "too many streams are being opened");
    }

    static Reply comeAgain(URI server, String why) {
        return problem(server, COME_AGAIN, why, false);
    }

    static Reply unusable(URI server, String why) {
        return problem(server, UNUSABLE, why, false);
    }

    static Reply problem(URI server, int status, String text, boolean hidesOutcome) {
        return new Reply(server, status, text.getBytes(StandardCharsets.UTF_8), hidesOutcome, "", OptionalLong.empty());
    }

    private static boolean isCausedBy(@Nullable Throwable cause, Class<? extends Throwable> kind) {
        return cause != null && (kind.isInstance(cause) || isCausedBy(cause.getCause(), kind));
    }

    boolean isSuccess() {
        return status / 100 == 2;
    }

    /** Whether another attempt, here or elsewhere, could end differently. */
    boolean isWorthRepeating() {
        return blamesServer() || isOfNoOwner() || status == COME_AGAIN || status == TOKEN_IN_DOUBT || isOverload();
    }

    boolean isUntrusted() {
        return status == UNTRUSTED || status == OTHER_CLUSTER;
    }

    /** The same failure, as one of this server alone. */
    Reply blamingServer() {
        return new Reply(server, ClientException.NO_REPLY, body, hidesOutcome, notOwner, closesInMillis);
    }

    Reply doubtingRefusal() {
        return new Reply(server, TOKEN_IN_DOUBT, body, hidesOutcome, notOwner, closesInMillis);
    }

    boolean isOvertaken() {
        return status == 412;
    }

    boolean isOverload() {
        return status == 429;
    }

    boolean isOfNoOwner() {
        return !notOwner.isEmpty();
    }

    boolean blamesServer() {
        return status == ClientException.NO_REPLY || (status >= 500 && !isOfNoOwner());
    }

    Reply closingIn(OptionalLong millis) {
        return new Reply(server, status, body, hidesOutcome, notOwner, millis);
    }

    Reply hidingOutcome() {
        return new Reply(server, status, body, true, notOwner, closesInMillis);
    }

    byte[] bodyOfChange() {
        if (!isSuccess()) {
            throw asException();
        }
        return body;
    }

    /** A read has no effect to hide. */
    byte[] bodyOfRead() {
        return new Reply(server, status, body, false, notOwner, closesInMillis).bodyOfChange();
    }

    ClientException asException() {
        int shown = status == TOKEN_IN_DOUBT ? UNKNOWN_TOKEN : status == OTHER_CLUSTER ? CONFLICT : status;
        String text = new String(body, StandardCharsets.UTF_8);
        boolean local = status == ClientException.NO_REPLY || status == UNUSABLE || status == UNTRUSTED;
        return new ClientException(
                status == UNUSABLE ? ClientException.NO_REPLY : shown,
                local ? server + ": " + text : server + " answered " + shown + ": " + text,
                hidesOutcome);
    }
}
