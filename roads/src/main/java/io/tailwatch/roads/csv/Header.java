package io.tailwatch.roads.csv;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads the line that names a table's columns, and knows another such line. */
final class Header {
    /** What no editor shows, a byte-order mark that was saved again as Latin-1, and quotes that those kept from being read. */
    private static final Pattern AROUND_A_NAME =
            Pattern.compile("^[\\p{Z}\\p{C}\"#]*+(ï»¿[\"#]*+)?|(?<![\\p{Z}\\p{C}\"])[\\p{Z}\\p{C}\"]++$");

    /** What R, and encodings other than Latin-1, make of a byte-order mark. */
    private static final Pattern MANGLED_MARK = Pattern.compile("^([ï\uFFFD]\\.\\.|x\\.u\\.feff\\.|ôªø)\"*");

    /** ASCII, or R in the C locale, makes this of foreign letters too, so it counts only in the first column with a name. */
    private static final Pattern LOST_MARK = Pattern.compile("^(\\?+|x\\.\\.\\.)\"*");

    private static final Pattern SEPARATOR = Pattern.compile("[,;\\t|]");

    private Header() {}

    /** In lower case. */
    static List<String> namesIn(List<String> fields) {
        List<String> written = fields.stream()
                .map(name -> AROUND_A_NAME.matcher(name).replaceAll("").toLowerCase(Locale.ROOT))
                .toList();
        return IntStream.range(0, written.size())
                .mapToObj(column -> withoutMangledMark(written, column))
                .toList();
    }

    /** A script may have copied such a column to its right name, and then that one counts. */
    private static String withoutMangledMark(List<String> written, int column) {
        String plain = MANGLED_MARK.matcher(written.get(column)).replaceFirst("");
        if (column == (written.getFirst().isEmpty() ? 1 : 0)) {
            plain = LOST_MARK.matcher(plain).replaceFirst("");
        }
        return written.contains(plain) ? written.get(column) : plain;
    }

    /**
     * Whether a row is the header of another file that was joined to this one, whatever its order and separator. If the
     * first file lacked its last line end, that header runs on from a row.
     */
    static boolean isAnother(List<String> fields, List<String> names) {
        boolean hasNumber = false;
        for (int i = 0; i < fields.size() && !hasNumber; i++) {
            hasNumber = CsvTable.startsAsNumber(fields.get(i));
        }
        if (hasNumber && (fields.size() <= names.size() || fields.getLast().isBlank())) {
            return false;
        }
        List<String> words = namesIn(
                        fields.stream().flatMap(SEPARATOR::splitAsStream).toList())
                .stream()
                .filter(name -> !name.isEmpty())
                .distinct()
                .toList();
        long shared = words.stream().filter(names::contains).count();
        // One in another language shares no name. A footer or a row of blanks has fewer words.
        return hasNumber ? shared >= 2 : shared >= 1 || words.size() >= names.size();
    }
}
