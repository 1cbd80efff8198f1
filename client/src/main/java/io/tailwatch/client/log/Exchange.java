package io.tailwatch.client.log;

import com.fasterxml.jackson.core.JacksonException;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** A request that a server has begun to answer with 200. */
public final class Exchange {
    /**
     * One request, for any server.
     *
     * @param body null for a GET
     * @param patience the longest silence
     */
    public record Request(
            String path, String accept, @Nullable Object body, Duration patience) {
        public static Request get(String path, Duration patience) {
            return new Request(path, "*/*", null, patience);
        }

        public static Request post(String path, Object body, Duration patience) {
            return new Request(path, "*/*", body, patience);
        }
    }

    /** The server has answered with an error. */
    public static final class Refused extends IOException {
        private final int status;
        private final byte[] body;

        Refused(URI server, int status, byte[] body) {
            super(server + " answered " + status + ": " + reasonIn(body));
            this.status = status;
            this.body = body;
        }

        public int status() {
            return status;
        }

        public byte[] body() {
            return body;
        }

        public String reason() {
            return reasonIn(body);
        }

        private static String reasonIn(byte[] body) {
            try {
                return Json.MAPPER.readTree(body).path("error").asText();
            } catch (IOException e) {
                return NOT_OURS;
            }
        }
    }

    /** Nothing came back: no refusal, and no handshake that failed. */
    public static final class Silence extends IOException {
        public Silence(String message) {
            super(message);
        }

        Silence(String message, IOException cause) {
            super(message, cause);
        }
    }

    private static final String NOT_OURS = "the reply is not Tailwatch's";
    private static final int MOST_JSON_BYTES = 1 << 20;

    private final URI server;
    private final HttpURLConnection connection;

    private Exchange(URI server, HttpURLConnection connection) {
        this.server = server;
        this.connection = connection;
    }

    /**
     * Sends the request, and waits for the reply's head. A handshake that fails is an {@link SSLException}.
     *
     * @param address at which the server is called
     * @param tls null for the JDK's trust
     */
    public static Exchange begin(
            URI server, URI address, Request request, @Nullable SSLSocketFactory tls, Map<String, String> headers)
            throws IOException {
        var connection =
                (HttpURLConnection) address.resolve(request.path).toURL().openConnection();
        if (connection instanceof HttpsURLConnection secure && tls != null) {
            secure.setSSLSocketFactory(tls);
        }
        connection.setConnectTimeout((int) request.patience.toMillis());
        connection.setReadTimeout((int) request.patience.toMillis());
        connection.setInstanceFollowRedirects(false);
        connection.setUseCaches(false);
        connection.setRequestProperty("Accept", request.accept);
        headers.forEach(connection::setRequestProperty);
        int status;
        try {
            send(connection, request.body);
            status = connection.getResponseCode();
        } catch (IOException e) {
            connection.disconnect();
            boolean isSilent = !(e instanceof SSLException) || e.getCause() instanceof SocketTimeoutException;
            throw isSilent ? new Silence(server + " does not answer: " + e.getMessage(), e) : e;
        }
        if (status != HttpURLConnection.HTTP_OK) {
            try (InputStream error =
                    Objects.requireNonNullElse(connection.getErrorStream(), InputStream.nullInputStream())) {
                throw new Refused(server, status, error.readNBytes(MOST_JSON_BYTES));
            }
        }
        return new Exchange(server, connection);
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

    URI server() {
        return server;
    }

    /** Empty if the reply lacks it. */
    String header(String name) {
        return Objects.requireNonNullElse(connection.getHeaderField(name), "");
    }

    /** Abandons a reply that is not of the cluster which was meant. The same address may lead to another. */
    Exchange believedIf(boolean isItsOwn) throws IOException {
        if (!isItsOwn) {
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

    public byte[] bytes() throws IOException {
        try (InputStream body = body()) {
            return body.readAllBytes();
        }
    }

    /** Of a short reply. */
    public <T> T json(Class<T> type) throws IOException {
        try (InputStream body = body()) {
            return Json.MAPPER.readValue(body.readNBytes(MOST_JSON_BYTES), type);
        } catch (JacksonException e) {
            throw new IOException(NOT_OURS + " at " + server + ": " + e.getOriginalMessage(), e);
        }
    }

    void abandon() {
        connection.disconnect();
    }
}
