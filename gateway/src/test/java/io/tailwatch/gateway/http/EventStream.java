package io.tailwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.model.wire.ResultJson;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;

/** A subscriber that reads only when the test asks. It exists once the response's headers have come. */
public final class EventStream implements AutoCloseable {
    private final URI uri;
    private final HttpURLConnection connection;
    private final InputStream in;

    EventStream(URI uri, String... headers) {
        this.uri = uri;
        try {
            connection = (HttpURLConnection) uri.toURL().openConnection();
            connection.setReadTimeout(30_000);
            for (int i = 0; i < headers.length; i += 2) {
                connection.setRequestProperty(headers[i], headers[i + 1]);
            }
            assertThat(connection.getResponseCode()).isEqualTo(200);
            in = new BufferedInputStream(connection.getInputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String header(String name) {
        return connection.getHeaderField(name);
    }

    /** The next event, or null at the stream's end. */
    public FeedEvent next() throws IOException {
        if (connection.getContentType().equals(FeedCodec.MEDIA_TYPE)) {
            byte[] payload = frame();
            return payload.length == 0 ? next() : FeedCodec.decode(payload);
        }
        String id = line();
        while (id != null && !id.startsWith("id: ")) {
            id = line();
        }
        if (id == null) {
            return null;
        }
        String data = line().replaceFirst("^data: ", "");
        if (data.isEmpty()) {
            // The id that opens a stream.
            return next();
        }
        assertThat(line()).isEmpty();
        FeedEvent event = ResultJson.readEvent(data.getBytes(UTF_8));
        assertThat(id).isEqualTo("id: " + event.tick());
        if (event.results().size() < 10) {
            OpenApi.check("GET", uri.getRawPath(), 200, connection.getContentType(), data);
        }
        return event;
    }

    /** The next event's tick and the status of each of its results, such as {@code "12 [EXACT, LATE]"}. */
    public String nextSummary() throws IOException {
        FeedEvent event = next();
        return event.tick() + " " + event.results().stream().map(Result::status).toList();
    }

    public byte[] frame() throws IOException {
        return in.readNBytes(FeedCodec.payloadLength(in.readNBytes(FeedCodec.LENGTH_BYTES)));
    }

    public String line() throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        for (int next = in.read(); next != '\n'; next = in.read()) {
            if (next < 0) {
                return null;
            }
            line.write(next);
        }
        return line.toString(UTF_8);
    }

    @Override
    public void close() {
        connection.disconnect();
    }
}
