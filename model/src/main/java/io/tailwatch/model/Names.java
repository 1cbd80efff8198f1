package io.tailwatch.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
        private static final VarHandle LONGS =
                MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

        private final MessageDigest sha256 = newDigest();
        private final ByteBuffer digest = ByteBuffer.allocate(sha256.getDigestLength());

        /** As {@link Names#number}. */
        public long number(String id) {
            byte[] utf8 = id.getBytes(StandardCharsets.UTF_8);
            // An unpaired surrogate has become a question mark, so only the text itself can tell.
            boolean isWhole = new String(utf8, StandardCharsets.ISO_8859_1).equals(id);
            long number = isWhole ? numberOfAscii(utf8, 0, utf8.length) : -1;
            return number >= 0 ? number : Names.number(id);
        }

        /** The number of a name in ASCII that is not all digits. For any other bytes it is -1, and {@link #number} decides. */
        public long numberOfAscii(byte[] bytes, int from, int length) {
            if (length > MAX_CHARS || !isAscii(bytes, from, from + length) || areDigits(bytes, from, from + length)) {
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

        private static boolean isAscii(byte[] bytes, int from, int to) {
            long all = 0;
            int i = from;
            for (; i + Long.BYTES <= to; i += Long.BYTES) {
                all |= (long) LONGS.get(bytes, i);
            }
            for (; i < to; i++) {
                all |= bytes[i];
            }
            return (all & 0x8080_8080_8080_8080L) == 0;
        }

        private static boolean areDigits(byte[] bytes, int from, int to) {
            int i = from;
            while (i < to && bytes[i] >= '0' && bytes[i] <= '9') {
                i++;
            }
            return i == to;
        }
    }

    private Names() {}

    public static long numberOf(long startOfDigest) {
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
