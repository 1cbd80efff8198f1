package io.tailwatch.kafka;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The user's ids, which are any text, as Tailwatch's, which are numbers. */
public final class Ids {
    static final int MAX_CHARS = 256;

    /** Every hashed id is at least this, so none can be taken for a smaller number. */
    private static final long FIRST_HASHED = 1L << 62;

    private Ids() {}

    /**
     * The vehicle id of a device, or the query id of a ride. A number under 2^63 in plain digits is itself. Any other text
     * is the first eight bytes of the SHA-256 of its UTF-8, big-endian, with the top two bits set to 01.
     */
    public static long of(String text) {
        long number = asPlainNumber(text);
        return number >= 0 ? number : FIRST_HASHED | (digest(text).getLong() & (FIRST_HASHED - 1));
    }

    /** Whether the id's digits may not be the text that it came from. */
    static boolean mayBeHashed(long id) {
        return id >= FIRST_HASHED;
    }

    /** False for a plain number, which may be given for any vehicle on purpose. */
    static boolean isHashed(String text) {
        return asPlainNumber(text) < 0;
    }

    /** Tells apart the texts that have one id. */
    static long fingerprint(String text) {
        return digest(text).getLong(Long.BYTES);
    }

    private static long asPlainNumber(String text) {
        if (text.isEmpty() || (text.charAt(0) == '0' && text.length() > 1)) {
            return -1;
        }
        long number = 0;
        for (int i = 0; i < text.length(); i++) {
            int digit = text.charAt(i) - '0';
            if (digit < 0 || digit > 9 || number > (Long.MAX_VALUE - digit) / 10) {
                return -1;
            }
            number = 10 * number + digit;
        }
        return number;
    }

    private static ByteBuffer digest(String text) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java has SHA-256", e);
        }
    }
}
