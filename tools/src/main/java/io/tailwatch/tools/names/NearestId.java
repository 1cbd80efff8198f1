package io.tailwatch.tools.names;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Ids;
import io.tailwatch.model.Names;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the vehicle that an id may have been meant for: one that is only written another way, or the only one that is a letter off. */
final class NearestId {
    private static final Pattern FORM = Pattern.compile("[.,]0+$|^0+(?=\\d)|[^\\p{L}\\p{N}]");

    /** @param key what is left of its id without case, accents, punctuation and needless zeros */
    record Candidate(long number, @Nullable String name, String key) {
        static Candidate of(long number, @Nullable String name) {
            return new Candidate(number, name, name == null ? Long.toString(number) : keyOf(name));
        }
    }

    private final String key;
    private @Nullable Candidate alike;
    private @Nullable Candidate oneOff;
    private int oneOffCount;

    NearestId(String id) {
        key = keyOf(id);
    }

    private static String keyOf(String id) {
        // A list of ids in a file loses such a word.
        String kept = Arrays.stream(id.split(" ", -1))
                .filter(word -> !Ids.isEmptyField(word))
                .collect(Collectors.joining());
        return FORM.matcher(Normalizer.normalize(kept, Normalizer.Form.NFKD).toLowerCase(Locale.ROOT))
                .replaceAll("");
    }

    void consider(Candidate candidate) {
        if (candidate.key().equals(key)) {
            alike = alike == null ? candidate : alike;
        } else if (Names.plainNumber(key) < 0 && isOneOff(key, candidate.key())) {
            oneOff = candidate;
            oneOffCount++;
        }
    }

    private static boolean isOneOff(String one, String other) {
        int shorter = Math.min(one.length(), other.length());
        int same = 0;
        while (same < shorter && one.charAt(same) == other.charAt(same)) {
            same++;
        }
        for (int fromEnd = 1;
                same < shorter && one.charAt(one.length() - fromEnd) == other.charAt(other.length() - fromEnd);
                fromEnd++) {
            same++;
        }
        return Math.max(one.length(), other.length()) - same == 1;
    }

    /** A sentence after a space, or empty. It has the number, since the name may be one that the user cannot write. */
    String suggestion() {
        Candidate meant = alike != null ? alike : oneOffCount == 1 ? oneOff : null;
        if (meant == null) {
            return "";
        }
        String name = meant.name();
        return name == null
                ? " Vehicle %d nearly matches.".formatted(meant.number())
                : " Vehicle %s nearly matches, and has the number %d."
                        .formatted(BadInputException.quote(name), meant.number());
    }
}
