package io.tailwatch.model;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * Ids as users write them. An id is a plain number, or else a name. A name's number is its hash, and a plain number that
 * equals that hash means the same vehicle or query.
 */
public final class Names {
    /** In Unicode code points. */
    public static final int MAX_CHARS = 256;

    /** In UTF-8. */
    public static final int MAX_BYTES = 4 * MAX_CHARS;

    /** No name has a smaller number. */
    private static final long FIRST_NUMBER = 1L << 62;

    private static final MessageDigest SHA_256 = sha256();

    /**
     * The first 16 bytes of the SHA-256 of a name's UTF-8, big-endian.
     *
     * @param number the first eight, with the top two bits set to 01
     * @param fingerprint the next eight, which tell apart the names that have one number
     */
    public record Hash(long number, long fingerprint) {}

    /** Gives many names their numbers without making a string of each. Not thread-safe. */
    public static final class Hasher {
        private final MessageDigest sha256 = newDigest();
        private final ByteBuffer digest = ByteBuffer.allocate(sha256.getDigestLength());

        /** The number of a name in ASCII that is not all digits. For any other bytes it is -1, and {@link #number} decides. */
        public long numberOfAscii(byte[] bytes, int from, int length) {
            int all = 0;
            boolean onlyDigits = true;
            for (int i = from; i < from + length; i++) {
                all |= bytes[i];
                onlyDigits &= bytes[i] >= '0' && bytes[i] <= '9';
            }
            if (all < 0 || onlyDigits || length > MAX_CHARS) {
                return -1;
            }
            try {
                sha256.update(bytes, from, length);
                sha256.digest(digest.array(), digest.arrayOffset(), digest.capacity());
            } catch (DigestException e) {
                throw new IllegalStateException("the buffer has the digest's length", e);
            }
            return numberOf(digest.getLong(0));
        }
    }

    private Names() {}

    private static long numberOf(long startOfDigest) {
        return FIRST_NUMBER | (startOfDigest & (FIRST_NUMBER - 1));
    }

    /** The number of an id, which is a plain number or a name. */
    public static long number(String id) {
        long plain = plainNumber(id);
        return plain >= 0 ? plain : hash(id).number();
    }

    /** The id itself if it is a name, or null if it is a plain number. */
    public static @Nullable String nameOf(String id) {
        return plainNumber(id) >= 0 ? null : id;
    }

    /** What a user knows an id by. */
    public static String shown(long number, @Nullable String name) {
        return name == null ? Long.toString(number) : name;
    }

    public static boolean mayHaveName(long number) {
        return number >= FIRST_NUMBER;
    }

    /** The value of ASCII digits that have no leading zero and are under 2^63, or -1 for any other text. */
    public static long plainNumber(String text) {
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

    /** Throws a {@link BadInputException} if the text cannot be a name. */
    public static Hash hash(String name) {
        check(name);
        ByteBuffer digest = ByteBuffer.wrap(newDigest().digest(name.getBytes(StandardCharsets.UTF_8)));
        return new Hash(numberOf(digest.getLong()), digest.getLong());
    }

    /** Throws a {@link BadInputException} if the text cannot be a name. It costs far less than a hash. */
    public static void check(String name) {
        if (name.isEmpty()) {
            throw new BadInputException("an id cannot be empty");
        }
        int chars = 0;
        for (int at = 0; at < name.length(); chars++) {
            if (chars == MAX_CHARS) {
                throw new BadInputException("a name has at most " + MAX_CHARS + " characters");
            }
            int point = name.codePointAt(at);
            // UTF-8 writes every unpaired surrogate as "?", so such names would share all of their hash.
            if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
                throw new BadInputException("a name must be whole Unicode text, with no unpaired surrogate");
            }
            at += Character.charCount(point);
        }
    }

    /** A copy needs no search of the providers. */
    private static MessageDigest newDigest() {
        try {
            return (MessageDigest) SHA_256.clone();
        } catch (CloneNotSupportedException unsupported) {
            return sha256();
        }
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java has SHA-256", e);
        }
    }
}
