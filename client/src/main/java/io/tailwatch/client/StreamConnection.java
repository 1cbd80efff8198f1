package io.tailwatch.client;

import io.tailwatch.model.wire.ApiNames;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * A result stream's own socket, which its thread reads directly. {@link HttpClient} would pass every event through
 * one selector thread and a pool, and a tick's thousands of events all come at once.
 */
final class StreamConnection implements AutoCloseable {
    private final HttpURLConnection connection;
    private final String accept;
    private final @Nullable String cluster;
    private int status;

    StreamConnection(
            URI target,
            String accept,
            @Nullable String lastEventId,
            Map<String, String> headers,
            SSLSocketFactory tls,
            Duration readTimeout)
            throws IOException {
        this.accept = accept;
        cluster = headers.get(ApiNames.CLUSTER_HEADER);
        connection = (HttpURLConnection) target.toURL().openConnection();
        if (connection instanceof HttpsURLConnection secure) {
            secure.setSSLSocketFactory(tls);
        }
        connection.setConnectTimeout((int) Http.CONNECT_TIMEOUT.toMillis());
        connection.setReadTimeout((int) Math.min(Integer.MAX_VALUE, readTimeout.toMillis()));
        connection.setInstanceFollowRedirects(false);
        connection.setUseCaches(false);
        connection.setRequestProperty("Accept", accept);
        if (lastEventId != null) {
            connection.setRequestProperty("Last-Event-ID", lastEventId);
        }
        // Otherwise the socket would outlive the client, in a cache that the whole process shares.
        connection.setRequestProperty("Connection", "close");
        headers.forEach(connection::setRequestProperty);
    }

    /** Sends the request, and waits for the reply's status. */
    StreamConnection ask() throws IOException {
        try {
            status = connection.getResponseCode();
        } catch (IOException e) {
            connection.disconnect();
            throw e;
        }
        String type = connection.getContentType();
        if (status == HttpURLConnection.HTTP_OK
                && type != null
                && Stream.of(accept.split(", ", -1)).noneMatch(type::startsWith)) {
            connection.disconnect();
            throw new ClientException(
                    status,
                    connection.getURL() + " sent " + type + ", not " + accept
                            + "; the servers are older than this client");
        }
        return this;
    }

    int status() {
        return status;
    }

    @Nullable
    Long number(String header) {
        long value = connection.getHeaderFieldLong(header, -1);
        return value < 0 ? null : value;
    }

    /** Empty if the reply lacks it. */
    String text(String header) {
        return Objects.requireNonNullElse(connection.getHeaderField(header), "");
    }

    /** What the head comes to. The body of a 200 is left to be read. */
    Reply reply(URI server) throws IOException {
        byte[] refusal = status == HttpURLConnection.HTTP_OK ? new byte[0] : body().readAllBytes();
        return Reply.of(server, status, refusal, this::text, cluster);
    }

    InputStream body() throws IOException {
        if (status < HttpURLConnection.HTTP_BAD_REQUEST) {
            return connection.getInputStream();
        }
        InputStream refusal = connection.getErrorStream();
        return refusal == null ? InputStream.nullInputStream() : refusal;
    }

    @Override
    public void close() {
        connection.disconnect();
    }
}
