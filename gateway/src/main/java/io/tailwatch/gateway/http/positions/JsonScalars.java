package io.tailwatch.gateway.http.positions;

import com.fasterxml.jackson.core.io.NumberInput;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.stream.DoubleStream;

/**
 * A cursor over JSON that reads its plainest values where they lie: ASCII strings with no escape, numbers with no exponent, and the
 * three words. It makes nothing of a value until it is asked to.
 */
final class JsonScalars {
    enum Kind {
        STRING,
        /** From 0 to 2^63-1. */
        WHOLE,
        DECIMAL,
        BOOLEAN,
        NULL,
        /** Anything else, valid or not. The cursor is then of no more use until it is moved. */
        OTHER
    }

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = ONES << 7;

    /** They fit in 64 bits. */
    private static final int MOST_WHOLE_DIGITS = 19;

    /** They and their power of ten are exact as doubles, so one division rounds as a parser must. */
    private static final int MOST_EXACT_DIGITS = 15;

    private static final int MOST_DECIMAL_DIGITS = 30;

    private static final double[] POWERS_OF_TEN = DoubleStream.iterate(1, power -> 10 * power)
            .limit(MOST_EXACT_DIGITS + 1)
            .toArray();

    final byte[] bytes;
    int at;

    // The last value, without its quotes.
    int start;
    int end;
    private long digits;
    private int digitCount;
    private int decimals;

    JsonScalars(byte[] bytes) {
        this.bytes = bytes;
    }

    /** The next byte that is not white space, or -1 at the end. */
    int peek() {
        for (; at < bytes.length; at++) {
            int next = bytes[at] & 0xFF;
            if (next > ' ' || !(next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
                return next;
            }
        }
        return -1;
    }

    boolean take(char wanted) {
        if (peek() != wanted) {
            return false;
        }
        at++;
        return true;
    }

    /** Passes over the next bytes if they are the same as those that lie earlier. */
    boolean takeSameAs(int from, int length) {
        if (at + length + Long.BYTES > bytes.length) {
            return false;
        }
        int done = 0;
        for (; length - done > Long.BYTES; done += Long.BYTES) {
            if (word(at + done) != word(from + done)) {
                return false;
            }
        }
        if ((word(at + done) ^ word(from + done)) << (Long.SIZE - Byte.SIZE * (length - done)) != 0) {
            return false;
        }
        at += length;
        return true;
    }

    private long word(int from) {
        return (long) LONGS.get(bytes, from);
    }

    /** What follows the value is for the caller to check. */
    Kind next() {
        int first = peek();
        start = at;
        return switch (first) {
            case '"' -> string();
            case 't' -> literal("true", Kind.BOOLEAN);
            case 'f' -> literal("false", Kind.BOOLEAN);
            case 'n' -> literal("null", Kind.NULL);
            default -> number(first == '-');
        };
    }

    private Kind string() {
        start = at + 1;
        int i = start;
        for (; i + Long.BYTES <= bytes.length; i += Long.BYTES) {
            long word = word(i);
            // A borrow marks only bytes after one that is rightly marked.
            long stops = (word | (word - ' ' * ONES) | ((word ^ ('"' * ONES)) - ONES) | ((word ^ ('\\' * ONES)) - ONES))
                    & HIGH_BITS;
            if (stops != 0) {
                i += Long.numberOfTrailingZeros(stops) / Byte.SIZE;
                break;
            }
        }
        while (i < bytes.length && bytes[i] >= ' ' && bytes[i] != '"' && bytes[i] != '\\') {
            i++;
        }
        end = i;
        at = i + 1;
        return i < bytes.length && bytes[i] == '"' ? Kind.STRING : Kind.OTHER;
    }

    private Kind literal(String word, Kind kind) {
        end = Math.min(bytes.length, start + word.length());
        at = end;
        return text().equals(word) ? kind : Kind.OTHER;
    }

    private Kind number(boolean isNegative) {
        int first = isNegative ? at + 1 : at;
        digits = 0;
        int point = takeDigits(first);
        boolean hasPoint = point < bytes.length && bytes[point] == '.';
        end = hasPoint ? takeDigits(point + 1) : point;
        at = end;
        decimals = hasPoint ? end - point - 1 : 0;
        digitCount = point - first + decimals;
        if (point == first || (bytes[first] == '0' && point > first + 1) || (hasPoint && decimals == 0)) {
            return Kind.OTHER;
        }
        if (hasPoint || isNegative) {
            // The integer -0 is 0 to some readers.
            return digitCount <= MOST_DECIMAL_DIGITS && (hasPoint || digits > 0) ? Kind.DECIMAL : Kind.OTHER;
        }
        return digitCount <= MOST_WHOLE_DIGITS && digits >= 0 ? Kind.WHOLE : Kind.OTHER;
    }

    private int takeDigits(int from) {
        long sum = digits;
        int i = from;
        for (; i < bytes.length && bytes[i] >= '0' && bytes[i] <= '9'; i++) {
            sum = 10 * sum + (bytes[i] - '0');
        }
        digits = sum;
        return i;
    }

    long whole() {
        return digits;
    }

    /** Of either kind of number. */
    double value() {
        if (digitCount > MOST_EXACT_DIGITS) {
            return NumberInput.parseDouble(text(), true);
        }
        double size = (double) digits / POWERS_OF_TEN[decimals];
        return bytes[start] == '-' ? -size : size;
    }

    String text() {
        return new String(bytes, start, end - start, StandardCharsets.ISO_8859_1);
    }
}
