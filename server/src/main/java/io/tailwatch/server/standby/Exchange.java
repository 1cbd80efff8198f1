package io.tailwatch.server.standby;

import com.fasterxml.jackson.core.JacksonException;
import io.tailwatch.control.QueryFile;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** A request that a server of another cluster has begun to answer with 200. */
record Exchange(URI server, HttpURLConnection connection) {
    /**
     * @param body null for a GET
     * @param patience the longest silence
     */
    record Request(String path, @Nullable Object body, Duration patience) {}

    /** The server has answered with an error. */
    static final class Refused extends IOException {
        final int status;
        final String reason;

        Refused(URI server, int status, String reason) {
            super(server + " answered " + status + ": " + reason);
            this.status = status;
            this.reason = reason;
        }
    }

    private static final int MOST_JSON_BYTES = 1 << 20;

    static Exchange begin(URI server, Request request, @Nullable SSLSocketFactory tls, @Nullable String bearer)
            throws IOException {
        var connection =
                (HttpURLConnection) server.resolve(request.path).toURL().openConnection();
        if (connection instanceof HttpsURLConnection secure && tls != null) {
            secure.setSSLSocketFactory(tls);
        } else if (connection instanceof HttpsURLConnection || tls != null) {
            throw new OtherCluster.Silence(server + " is not called: both clusters must use TLS, or neither");
        }
        connection.setConnectTimeout((int) request.patience.toMillis());
        connection.setReadTimeout((int) request.patience.toMillis());
        connection.setInstanceFollowRedirects(false);
        connection.setRequestProperty("Accept", QueryFile.MEDIA_TYPE + ", */*");
        if (bearer != null) {
            connection.setRequestProperty("Authorization", "Bearer " + bearer);
        }
        int status;
        try {
            send(connection, request.body);
            status = connection.getResponseCode();
        } catch (IOException e) {
            connection.disconnect();
            throw failureAt(server, e);
        }
        if (status != HttpURLConnection.HTTP_OK) {
            throw new Refused(server, status, reasonIn(connection));
        }
        return new Exchange(server, connection);
    }

    private static IOException failureAt(URI server, IOException e) {
        if (!(e instanceof SSLException) || e.getCause() instanceof SocketTimeoutException) {
            return new OtherCluster.Silence(server + " does not answer: " + e.getMessage(), e);
        }
        String cause = e.getCause() instanceof CertificateException
                ? " shows no valid certificate of an authority in this cluster's ca.pem"
                        + " (or, at an address given to init, one for that host from the chain in https.pem): "
                : " fails at TLS: ";
        return new IOException(server + cause + e.getMessage(), e);
    }

    private static void send(HttpURLConnection connection, @Nullable Object body) throws IOException {
        if (body != null) {
            connection.setDoOutput(true);
            connection.setRequestProperty("Content-Type", "application/json");
            try (OutputStream out = connection.getOutputStream()) {
                out.write(Json.write(body));
            }
        }
    }

    private static String reasonIn(HttpURLConnection connection) throws IOException {
        try (InputStream error =
                Objects.requireNonNullElse(connection.getErrorStream(), InputStream.nullInputStream())) {
            return Json.MAPPER
                    .readTree(error.readNBytes(MOST_JSON_BYTES))
                    .path("error")
                    .asText();
        } catch (JacksonException e) {
            return "the reply is not Tailwatch's";
        }
    }

    /** @param check gets each header's text, which is empty if the reply lacks it */
    Exchange believedBy(Predicate<UnaryOperator<String>> check) throws IOException {
        if (!check.test(header -> Objects.requireNonNullElse(connection.getHeaderField(header), ""))) {
            abandon();
            throw ofAnotherCluster(server);
        }
        return this;
    }

    static IOException ofAnotherCluster(URI server) {
        return new IOException("another cluster, or a later tenure, answers at " + server);
    }

    /** Once it is read to its end and closed, the connection is used again. */
    InputStream body() throws IOException {
        return connection.getInputStream();
    }

    <T> T json(Class<T> type) throws IOException {
        try (InputStream body = body()) {
            return Json.MAPPER.readValue(body.readNBytes(MOST_JSON_BYTES), type);
        }
    }

    void abandon() {
        connection.disconnect();
    }
}
