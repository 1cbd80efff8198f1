package io.tailwatch.faults.stress;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tailwatch.client.Targets;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.Arrays;
import java.util.Locale;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * Posts positions on one kept connection, in just enough HTTP/1.1. The JDK's client takes ten times the CPU for a request, which is
 * more than a server does. Not thread-safe.
 */
final class PlainConnection implements AutoCloseable {
    private static final int TIMEOUT_MILLIS = 20_000;
    private static final int USUAL_REPLY_BYTES = 512;
    private static final String LENGTH = "content-length:";

    record Reply(boolean isOk, String body, boolean isLast) {}

    final URI server;
    private final Socket socket;
    private final InputStream in;
    private final String head;

    PlainConnection(URI server, Targets targets, SSLContext tls, @Nullable String token) throws IOException {
        this.server = server;
        URI target = targets.of(server);
        boolean isSecure = target.getScheme().equals("https");
        int port = target.getPort() >= 0 ? target.getPort() : isSecure ? 443 : 80;
        Socket plain = new Socket();
        try {
            plain.setTcpNoDelay(true);
            plain.setSoTimeout(TIMEOUT_MILLIS);
            plain.connect(new InetSocketAddress(target.getHost(), port), TIMEOUT_MILLIS);
            socket = isSecure ? secured(plain, target.getHost(), tls) : plain;
            in = new BufferedInputStream(socket.getInputStream(), USUAL_REPLY_BYTES);
        } catch (IOException e) {
            plain.close();
            throw e;
        }
        head = "POST /v1/positions HTTP/1.1\r\nHost: " + target.getRawAuthority()
                + "\r\nUser-Agent: tailwatch-bench\r\nAccept: */*\r\n"
                + (token == null ? "" : "Authorization: Bearer " + token + "\r\n");
    }

    private static Socket secured(Socket plain, String host, SSLContext tls) throws IOException {
        var socket = (SSLSocket) tls.getSocketFactory().createSocket(plain, host, plain.getPort(), true);
        SSLParameters checked = socket.getSSLParameters();
        checked.setEndpointIdentificationAlgorithm("HTTPS");
        socket.setSSLParameters(checked);
        socket.startHandshake();
        return socket;
    }

    Reply post(String type, byte[] body) throws IOException {
        byte[] lines = (head + "Content-Type: " + type + "\r\nContent-Length: " + body.length + "\r\n\r\n")
                .getBytes(ISO_8859_1);
        byte[] request = Arrays.copyOf(lines, lines.length + body.length);
        System.arraycopy(body, 0, request, lines.length, body.length);
        socket.getOutputStream().write(request);

        boolean isOk = line().startsWith("http/1.1 200");
        boolean isLast = false;
        int length = -1;
        for (String line = line(); !line.isEmpty(); line = line()) {
            length = line.startsWith(LENGTH)
                    ? Integer.parseInt(line.substring(LENGTH.length()).strip())
                    : length;
            isLast |= line.equals("connection: close");
        }
        byte[] reply = in.readNBytes(Math.max(0, length));
        if (reply.length != length) {
            throw new EOFException("the reply is cut short, or does not state its length");
        }
        return new Reply(isOk, new String(reply, ISO_8859_1), isLast);
    }

    private String line() throws IOException {
        StringBuilder line = new StringBuilder(64);
        for (int next = in.read(); next != '\n'; next = in.read()) {
            if (next < 0) {
                throw new EOFException();
            }
            line.append((char) next);
        }
        return line.toString().strip().toLowerCase(Locale.ROOT);
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException _) {
            // It is of no more use either way.
        }
    }
}
