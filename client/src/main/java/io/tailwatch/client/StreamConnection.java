package io.tailwatch.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/**
 * A result stream's own socket, which its virtual thread reads directly. {@link HttpClient} would pass every event through
 * one selector thread and a pool, and a tick's thousands of events all come at once. An interrupt closes the socket.
 */
final class StreamConnection implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = 5000;

    /** One for each client, so that its streams can resume each other's TLS sessions. */
    private static final Map<Router, SSLSocketFactory> TLS = Collections.synchronizedMap(new WeakHashMap<>());

    private final HttpURLConnection connection;
    private final int status;

    /** Sends the request, and waits for the reply's status. */
    StreamConnection(Router router, URI target) throws IOException {
        connection = (HttpURLConnection) target.toURL().openConnection();
        if (connection instanceof HttpsURLConnection secure) {
            secure.setSSLSocketFactory(TLS.computeIfAbsent(router, StreamConnection::tlsOf));
        }
        connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
        connection.setInstanceFollowRedirects(false);
        connection.setUseCaches(false);
        connection.setRequestProperty("Accept", EventReader.mediaType(router.options.json()));
        // Otherwise the socket would outlive the client, in a cache that the whole process shares.
        connection.setRequestProperty("Connection", "close");
        String token = router.options.token();
        if (token != null) {
            connection.setRequestProperty("Authorization", "Bearer " + token);
        }
        try {
            status = connection.getResponseCode();
        } catch (IOException e) {
            connection.disconnect();
            throw e;
        }
    }

    private static SSLSocketFactory tlsOf(Router router) {
        try (HttpClient trusting = router.options.newHttpClient()) {
            return trusting.sslContext().getSocketFactory();
        }
    }

    int status() {
        return status;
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
