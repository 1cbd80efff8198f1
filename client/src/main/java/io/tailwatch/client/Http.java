package io.tailwatch.client;

import io.tailwatch.model.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.OptionalLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Single attempts at a named server, with the cluster's CA and the caller's token. */
final class Http implements AutoCloseable {
    static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    private final HttpClient client;
    private final @Nullable String token;

    /** One for all streams, so that they can resume each other's TLS sessions. */
    private final SSLSocketFactory streamSockets;

    /** Far beyond the silence at which a subscription turns to another server. */
    private final Duration readTimeout;

    Http(ClientOptions options) {
        readTimeout = Duration.ofSeconds(30).plus(options.patience().multipliedBy(4));
        client = newClient(options);
        token = options.token();
        streamSockets = client.sslContext().getSocketFactory();
    }

    static HttpClient newClient(ClientOptions options) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
        Path caCert = options.caCert();
        if (caCert != null) {
            builder.sslContext(trusting(caCert));
        }
        return builder.build();
    }

    private static SSLContext trusting(Path caCert) {
        try (InputStream pem = Files.newInputStream(caCert)) {
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            for (Certificate authority : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                trusted.setCertificateEntry("ca-" + trusted.size(), authority);
            }
            if (trusted.size() == 0) {
                throw new CertificateException("it holds none");
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(trusted);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new BadInputException("cannot read a PEM certificate from " + caCert, e);
        }
    }

    Reply send(URI server, Call call, Duration timeout) throws InterruptedException {
        HttpRequest request = request(server, call.path())
                .timeout(timeout)
                .header("Content-Type", call.contentType())
                .method(call.method(), HttpRequest.BodyPublishers.ofByteArray(call.body()))
                .build();
        try {
            HttpResponse<byte[]> response = client.send(request, HttpResponse.BodyHandlers.ofByteArray());
            return Reply.of(server, response.statusCode(), response.body());
        } catch (IOException e) {
            return Reply.failed(server, e);
        }
    }

    StreamConnection open(URI target, String accept, OptionalLong lastEventId) throws IOException {
        return new StreamConnection(target, accept, lastEventId, token, streamSockets, readTimeout);
    }

    private HttpRequest.Builder request(URI server, String path) {
        HttpRequest.Builder builder = HttpRequest.newBuilder(server.resolve(path));
        return token == null ? builder : builder.header("Authorization", "Bearer " + token);
    }

    @Override
    public void close() {
        NewerJava.shutDown(client);
    }
}
