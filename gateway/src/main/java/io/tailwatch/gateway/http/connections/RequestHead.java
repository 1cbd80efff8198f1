package io.tailwatch.gateway.http.connections;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The bytes of a request's head that can be framed in only one way. It recognises later heads that mean the same. */
final class RequestHead {
    private static final int MOST_BYTES = 4 << 10;
    private static final int MOST_LENGTH_DIGITS = 9;
    private static final String LINE_END = "\r\n";
    private static final String LENGTH = "content-length:";

    /** What proxies and tracers add with a new value each time. The gateway reads none of them. */
    private static final List<String> TRACING = List.of(
            "traceparent:",
            "tracestate:",
            "baggage:",
            "b3:",
            "x-b3-",
            "x-request-id:",
            "x-correlation-id:",
            "x-amzn-trace-id:",
            "x-cloud-trace-context:",
            "x-datadog-",
            "sentry-trace:");

    private static final List<String> OTHER_FRAMING = List.of("transfer-encoding:", "expect:", "upgrade:");

    /** The sizes of a request's head and body. */
    record Frame(int headBytes, int bodyBytes) {}

    private final byte[] bytes;

    /** Where each value that may differ begins and ends. */
    private final int[] gaps;

    /** Where the value of Content-Length begins, or -1. */
    private final int lengthAt;

    private RequestHead(byte[] bytes, int[] gaps, int lengthAt) {
        this.bytes = bytes;
        this.gaps = gaps;
        this.lengthAt = lengthAt;
    }

    /** Null unless these bytes begin with the whole of such a head. It may still state its length wrongly. */
    static @Nullable RequestHead at(byte[] read) {
        String text = new String(read, 0, Math.min(read.length, MOST_BYTES), ISO_8859_1);
        int end = text.indexOf(LINE_END + LINE_END);
        int lengthAt = -1;
        int[] gaps = {};
        for (int from = 0, to; from < end; from = to + LINE_END.length()) {
            to = text.indexOf(LINE_END, from);
            String line = text.substring(from, to).toLowerCase(Locale.ROOT);
            boolean isWellFormed = from == 0 ? line.endsWith(" http/1.1") : hasAPlainName(line);
            if (!isWellFormed
                    || endOfText(read, from) != to
                    || startsWithAny(line, OTHER_FRAMING)
                    || (line.startsWith(LENGTH) && lengthAt >= 0)) {
                return null;
            }
            if (from > 0 && (line.startsWith(LENGTH) || startsWithAny(line, TRACING))) {
                gaps = Arrays.copyOf(gaps, gaps.length + 2);
                gaps[gaps.length - 2] = from + line.indexOf(':') + 1;
                gaps[gaps.length - 1] = to;
                lengthAt = line.startsWith(LENGTH) ? from + LENGTH.length() : lengthAt;
            }
        }
        return end <= 0 ? null : new RequestHead(Arrays.copyOf(read, end + 2 * LINE_END.length()), gaps, lengthAt);
    }

    private static boolean hasAPlainName(String line) {
        int colon = line.indexOf(':');
        return colon > 0 && line.lastIndexOf(' ', colon) < 0;
    }

    private static boolean startsWithAny(String line, List<String> starts) {
        for (String start : starts) {
            if (line.startsWith(start)) {
                return true;
            }
        }
        return false;
    }

    /** Of the printable ASCII from there on. */
    private static int endOfText(byte[] read, int from) {
        int at = from;
        while (at < read.length && read[at] >= ' ' && read[at] <= '~') {
            at++;
        }
        return at;
    }

    /** Null unless these bytes begin with a head that differs from this one only in its length and its tracing. */
    @Nullable
    Frame frameOf(byte[] read) {
        int at = 0;
        int bodyBytes = 0;
        // Every byte is compared, since a proxy's connection may carry another client's token next.
        int differences = 0;
        for (int gap = 0, from = 0; ; from = gaps[gap + 1], gap += 2) {
            int length = (gap < gaps.length ? gaps[gap] : bytes.length) - from;
            if (length > read.length - at) {
                return null;
            }
            for (int i = 0; i < length; i++) {
                differences |= bytes[from + i] ^ read[at + i];
            }
            at += length;
            if (gap == gaps.length) {
                return differences == 0 && bodyBytes >= 0 && at <= MOST_BYTES ? new Frame(at, bodyBytes) : null;
            }
            int end = endOfText(read, at);
            bodyBytes = gaps[gap] == lengthAt ? lengthIn(read, at, end) : bodyBytes;
            at = end;
        }
    }

    /** Or -1. */
    private static int lengthIn(byte[] read, int from, int to) {
        int first = from < to && read[from] == ' ' ? from + 1 : from;
        int length = first < to && to - first <= MOST_LENGTH_DIGITS ? 0 : -1;
        for (int i = first; i < to && length >= 0; i++) {
            length = read[i] >= '0' && read[i] <= '9' ? 10 * length + read[i] - '0' : -1;
        }
        return length;
    }
}
