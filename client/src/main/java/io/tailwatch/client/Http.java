package io.tailwatch.client;

import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Single attempts at a named server, with the cluster's CA and the caller's token. */
final class Http implements AutoCloseable {
    static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration DOWNLOAD_SILENCE = Duration.ofSeconds(10);

    private final HttpClient client;
    private final Targets targets;
    private final @Nullable String cluster;
    private final AtomicReference<Credential> credential;

    /** One for all streams, so that they can resume each other's TLS sessions. */
    private final SSLSocketFactory streamSockets;

    /** Far beyond the silence at which a subscription turns to another server. */
    private final Duration readTimeout;

    Http(ClientOptions options) {
        this(options, new Targets());
    }

    private Http(ClientOptions options, Targets targets) {
        this(
                newClient(options, targets),
                targets,
                options.cluster(),
                new AtomicReference<>(new Credential(options.token())),
                Duration.ofSeconds(30).plus(options.patience().multipliedBy(4)));
    }

    private Http(
            HttpClient client,
            Targets targets,
            @Nullable String cluster,
            AtomicReference<Credential> credential,
            Duration readTimeout) {
        this.client = client;
        this.targets = targets;
        this.cluster = cluster;
        this.credential = credential;
        this.readTimeout = readTimeout;
        streamSockets = client.sslContext().getSocketFactory();
    }

    /** A change of either's token is one of both. */
    Http withOwnConnections() {
        return new Http(builder().sslContext(client.sslContext()).build(), targets, cluster, credential, readTimeout);
    }

    private static HttpClient.Builder builder() {
        return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
    }

    static HttpClient newClient(ClientOptions options, Targets targets) {
        HttpClient.Builder builder = builder();
        if (options.caCert() != null || options.servers().stream().anyMatch(Targets::needsLookup)) {
            builder.sslContext(ServerTrust.context(options.caCert(), targets));
        }
        return builder.build();
    }

    /** Returns what takes the change back, unless another has followed it. */
    Runnable use(Credential next) {
        Credential earlier = credential.getAndSet(next);
        return () -> credential.compareAndSet(next, earlier);
    }

    Credential credential() {
        return Objects.requireNonNull(credential.get());
    }

    Reply send(URI server, Call call, Duration timeout) throws InterruptedException {
        Backoff time = new Backoff(timeout);
        HttpRequest request;
        try {
            request = request(server, call.path())
                    .timeout(timeout)
                    .header("Content-Type", call.contentType())
                    .method(call.method(), HttpRequest.BodyPublishers.ofByteArray(call.body()))
                    .build();
        } catch (IllegalArgumentException e) {
            return Reply.unusable(server, "the request cannot be sent: " + e.getMessage());
        } catch (ConnectException e) {
            return Reply.failed(server, e);
        }
        try {
            HttpResponse<byte[]> response = client.send(request, head -> bodyOf(head, time));
            UnaryOperator<String> header =
                    name -> response.headers().firstValue(name).orElse("");
            return Reply.of(server, response.statusCode(), response.body(), header, cluster)
                    .closingIn(response.headers().firstValueAsLong(PositionBatchCodec.CLOSES_IN_HEADER));
        } catch (IOException e) {
            return Reply.failed(server, e);
        }
    }

    /** A balancer may keep a connection on one server, which must not be the only one to be asked about the token. */
    private HttpResponse.BodySubscriber<byte[]> bodyOf(HttpResponse.ResponseInfo head, Backoff time) {
        Reply earlier =
                head.statusCode() == Reply.UNKNOWN_TOKEN ? credential().refusals.unconfirmed() : null;
        return earlier == null ? new TimedBody(time.left()) : new HangUp(earlier.body());
    }

    StreamConnection stream(URI target, String accept, @Nullable String lastEventId, Credential with)
            throws IOException {
        return connect(target, accept, lastEventId, with, readTimeout);
    }

    private StreamConnection connect(
            URI target, String accept, @Nullable String lastEventId, Credential with, Duration longestSilence)
            throws IOException {
        return new StreamConnection(
                targets.of(target), accept, lastEventId, headers(with), streamSockets, longestSilence);
    }

    StreamConnection openExport(URI target, Duration longestSilence) throws IOException {
        return connect(target, PositionBatchCodec.MEDIA_TYPE, null, credential(), longestSilence)
                .ask();
    }

    InputStream download(URI server, String path, String accept) throws IOException {
        StreamConnection connection = connect(server.resolve(path), accept, null, credential(), DOWNLOAD_SILENCE)
                .ask();
        if (connection.status() == 200) {
            return connection.body();
        }
        try (connection) {
            throw connection.reply(server).asException();
        }
    }

    private HttpRequest.Builder request(URI server, String path) throws ConnectException {
        HttpRequest.Builder builder = HttpRequest.newBuilder(targets.of(server.resolve(path)));
        headers(credential()).forEach(builder::header);
        return builder;
    }

    private Map<String, String> headers(Credential with) {
        return headers(with.token, cluster);
    }

    static Map<String, String> headers(@Nullable String token, @Nullable String cluster) {
        Map<String, String> headers = new HashMap<>();
        if (token != null) {
            headers.put("Authorization", "Bearer " + token);
        }
        if (cluster != null) {
            headers.put(ApiNames.CLUSTER_HEADER, cluster);
        }
        return headers;
    }

    @Override
    public void close() {
        NewerJava.shutDown(client);
    }
}
