package io.tailwatch.roads.csv;

import static io.tailwatch.model.BadInputException.quote;

import de.siegmar.fastcsv.reader.CloseableIterator;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Decimals;
import io.tailwatch.model.EarlierRoads;
import io.tailwatch.model.Ids;
import io.tailwatch.model.Metres;
import io.tailwatch.model.Ticks;
import io.tailwatch.model.WholeNumbers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over a CSV file as spreadsheets and scripts really save it. Columns are found by name. Whatever cannot be
 * read beyond doubt is a {@link BadInputException} that names the file, the line and the cause.
 */
public final class CsvTable implements AutoCloseable {
    private static final char[] SEPARATORS = {',', ';', '\t', '|'};
    private static final Pattern ROW_START = Pattern.compile("\n\\d[-+\\d:.TZ]*,");

    private static final String ROW_NAMES =
            "every row from here has one field more than the header. If the first is a row name, as R writes,"
                    + " add a separator before the header; if the rows end with a separator, add one after it";

    private final Path file;
    private final char separator;
    private final CloseableIterator<CsvRecord> rows;
    private final List<String> names;
    private final long headerLine;
    private final List<Marks> marks;

    private @Nullable CsvRecord row;
    private long line;

    /** The latest row with blank fields past the header's, and whether one without them has its last field blank. */
    private long longerLine;

    private boolean lastMayBeBlank;

    private RowNames rowNames = new RowNames(0, new int[0]);
    private boolean doubtsRows = true;
    private String wayOut = "";

    private CsvTable(Path file, char separator) {
        this.file = file;
        this.separator = separator;
        try {
            rows = CsvReader.builder()
                    .detectBomHeader(true)
                    .fieldSeparator(separator)
                    .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .allowUnclosedQuote(false)
                    .ofCsvRecord(PackedFiles.open(file))
                    .iterator();
        } catch (IOException e) {
            throw new BadInputException(file + ": cannot be read: " + PackedFiles.cause(e), e);
        }
        try {
            if (!nextRecord() || (namesItsSeparator() && !nextRecord())) {
                throw new BadInputException(file + ": the file is empty, but needs a line that names its columns");
            }
        } catch (BadInputException e) {
            close();
            throw e;
        }
        names = Header.namesIn(Objects.requireNonNull(row).getFields());
        headerLine = line;
        marks = Stream.generate(Marks::new).limit(names.size()).toList();
    }

    /** A line for Excel, such as {@code sep=;}. The header shows the separator too. */
    private boolean namesItsSeparator() {
        return String.join("", Objects.requireNonNull(row).getFields()).matches("(?i)sep=\\W*");
    }

    /** Opens the file before its first row, with the separator that splits its header into the most names. */
    public static CsvTable open(Path file) {
        char best = SEPARATORS[0];
        long mostNames = 0;
        for (char separator : SEPARATORS) {
            long names = countNames(file, separator);
            if (names > mostNames) {
                mostNames = names;
                best = separator;
            }
        }
        return new CsvTable(file, best);
    }

    /** Opens a graph's table. Saved data is tied to its bytes, so {@link EarlierRoads} may keep rows that are in doubt. */
    public static CsvTable openOfGraph(Path file) {
        CsvTable table = open(file);
        table.doubtsRows = !Files.exists(file.resolveSibling(EarlierRoads.MARKER));
        table.wayOut = ". If an earlier release has saved data on this graph, leave it as it is, and put an empty"
                + " file named " + EarlierRoads.MARKER + " beside it";
        return table;
    }

    private static long countNames(Path file, char separator) {
        try (CsvTable table = new CsvTable(file, separator)) {
            return table.names.stream().filter(name -> name.matches("[\\w ]+")).count();
        } catch (BadInputException _) {
            // A quoted header parses only with its own separator. If none suits, the real attempt says why.
            return 0;
        }
    }

    /** Whether there is a column of this name, given in lower case. */
    public boolean has(String name) {
        return names.contains(name);
    }

    /** In lower case, by column. */
    public List<String> names() {
        return names;
    }

    public boolean hasNameWith(String part) {
        return names.stream().anyMatch(name -> name.contains(part));
    }

    /** The place of a required column, whose name is given in lower case. */
    public int column(String name) {
        int column = names.indexOf(name);
        if (column < 0) {
            throw errorAt(headerLine, "no column is named " + name + "; the header has " + quote(names.toString()));
        }
        if (column != names.lastIndexOf(name)) {
            throw errorAt(headerLine, "two columns are named " + name);
        }
        return column;
    }

    /** Names the columns that have a number in every row, by which a table of {@link RowNames} is known. */
    public void expectNumbersIn(int... columns) {
        rowNames = new RowNames(names.size(), columns);
    }

    /** Moves to the next row, which must be whole, or returns false at the end. */
    public boolean next() {
        if (!advance()) {
            return false;
        }
        requireAllFields();
        return true;
    }

    public void requireAllFields() {
        CsvRecord fields = Objects.requireNonNull(row);
        if (fields.getFieldCount() < names.size() || !isBlankFrom(fields, names.size())) {
            throw error("%d fields, but the header has %d".formatted(fields.getFieldCount(), names.size()));
        }
    }

    /** Moves to the next row that holds anything, or returns false at the end. */
    public boolean advance() {
        while (nextRecord()) {
            List<String> fields = Objects.requireNonNull(row).getFields();
            if (Header.isAnother(fields, names)) {
                requireSameHeader(fields);
                requireNoRowNames();
                continue;
            }
            if (doubtsRows) {
                requireNoSwallowedRows();
                requireNoShift();
                rowNames.note(fields, line);
            }
            return true;
        }
        requireNoRowNames();
        for (int column = 0; column < names.size(); column++) {
            if (marks.get(column).holdsTicks) {
                thousandsDoubt(column).ifPresent(cause -> {
                    throw new BadInputException(cause);
                });
            }
        }
        return false;
    }

    private void requireSameHeader(List<String> fields) {
        if (!Header.namesIn(fields).equals(names)) {
            throw errorAt(
                    line,
                    "a second header, which differs from that of line " + headerLine
                            + "; give joined files the same columns in the same order, and end each with a line end");
        }
    }

    private void requireNoRowNames() {
        rowNames.endOfTable().ifPresent(first -> {
            throw errorAt(first, ROW_NAMES + wayOut);
        });
    }

    /** Programs that never quote write a lone quote as it is, and two of those enclose all the rows between. */
    private void requireNoSwallowedRows() {
        CsvRecord fields = Objects.requireNonNull(row);
        for (int i = 0; i < fields.getFieldCount(); i++) {
            String field = fields.getField(i);
            if (field.indexOf('\n') >= 0
                    && field.chars().filter(c -> c == separator).count() >= Math.max(1, names.size() - 1)
                    && (separator != ',' || ROW_START.matcher(field).find())) {
                throw errorAt(
                        line,
                        "a quote that opens here is closed only in a later row; double it, or remove it" + wayOut);
            }
        }
    }

    /** A comma in a number moves the rest of its row along, which an empty last column hides. */
    private void requireNoShift() {
        CsvRecord fields = Objects.requireNonNull(row);
        if (fields.getFieldCount() > names.size() && isBlankFrom(fields, names.size())) {
            longerLine = line;
        }
        lastMayBeBlank |= fields.getFieldCount() == names.size() && isBlankFrom(fields, names.size() - 1);
        if (separator == ',' && longerLine > 0 && lastMayBeBlank) {
            throw errorAt(
                    longerLine,
                    "more fields than the header and other rows have; a number may have a comma in it" + wayOut);
        }
    }

    /** Whether this row's field may be a fraction, or a whole number with a thousands separator. */
    public boolean mayPartThousands(int column) {
        return separator != ',' && Marks.mayPartThousands(text(column));
    }

    /** A complaint if some of the column's numbers so far are such, and none of the others shows which. */
    public Optional<String> thousandsDoubt(int column) {
        return Optional.ofNullable(marks.get(column).doubtful())
                .map(value ->
                        "%s, line %d: %s is %s, which may have a thousands separator; write it without, or with another number of decimals"
                                .formatted(file, value.line(), names.get(column), quote(value.text())));
    }

    /** Whether commas part the fields, so that a point in a number is decimal. */
    public boolean hasCommas() {
        return separator == ',';
    }

    private boolean nextRecord() {
        try {
            while (rows.hasNext()) {
                CsvRecord next = rows.next();
                row = next;
                line = next.getStartingLineNumber();
                if (!isBlankFrom(next, 0)) {
                    return true;
                }
            }
            return false;
        } catch (CsvParseException | UncheckedIOException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            throw errorAt(line + 1, "cannot be read as CSV: " + PackedFiles.cause(cause));
        }
    }

    static boolean startsAsNumber(String field) {
        String text = stripped(field);
        return !text.isEmpty() && "0123456789-+.".indexOf(text.charAt(0)) >= 0;
    }

    private static boolean isBlankFrom(CsvRecord fields, int first) {
        for (int i = first; i < fields.getFieldCount(); i++) {
            if (!stripped(fields.getField(i)).isEmpty()) {
                return false;
            }
        }
        return true;
    }

    /** The line, counted from 1, on which the current row starts. */
    public long line() {
        return line;
    }

    /** The field without the spaces around it. */
    public String text(int column) {
        return stripped(Objects.requireNonNull(row).getField(column));
    }

    /** {@link String#strip} keeps no-break spaces. */
    private static String stripped(String field) {
        int from = 0;
        int to = field.length();
        while (from < to && isSpace(field.charAt(from))) {
            from++;
        }
        while (from < to && isSpace(field.charAt(to - 1))) {
            to--;
        }
        return field.substring(from, to);
    }

    private static boolean isSpace(char c) {
        return Character.isWhitespace(c) || Character.isSpaceChar(c);
    }

    /** A whole number from min to max. */
    public long integer(int column, long min, long max) {
        String text = number(column);
        try {
            long value = WholeNumbers.parse(text);
            if (value >= min && value <= max) {
                return value;
            }
        } catch (NumberFormatException _) {
            // Reported below, like a value out of range.
        }
        throw badField(column, "a whole number from " + min + " to " + max);
    }

    /** Whether the field is an id that is a {@link CsvIds#isName name}. */
    public boolean holdsName(int column) {
        return CsvIds.isName(text(column));
    }

    /** An id, as a name or a plain number. */
    public String id(int column) {
        return holdsName(column) ? name(text(column)) : Long.toString(integer(column, 0, Long.MAX_VALUE));
    }

    /** Checks a name in this row. */
    public String name(String text) {
        requireUtf8(text);
        String fault = Ids.fault(text);
        if (fault != null) {
            throw error(fault);
        }
        return text;
    }

    /** For a name in this row. Its fault is that of the whole file. */
    public void requireUtf8(String name) {
        if (Ids.isDamaged(name)) {
            throw errorAt(line, "the name " + quote(name) + " is not in UTF-8; save the file in that encoding");
        }
    }

    /** The tick that holds a time, as {@link Ticks} reads it. */
    public long tick(int column, long min, long max) {
        String text = number(column);
        marks.get(column).holdsTicks = true;
        try {
            // The column as a whole decides about such a mark, so here it is made plainly decimal.
            long tick = Ticks.parse(text.indexOf('.') > 0 && Marks.mayPartThousands(text) ? text + "0" : text);
            if (tick >= min && tick <= max) {
                return tick;
            }
        } catch (NumberFormatException _) {
            throw badField(column, "a number of ticks, or an ISO 8601 time with its zone such as 2027-01-05T12:00:00Z");
        }
        throw badField(column, "in a tick from " + min + " to " + max);
    }

    /** A number from min to max. */
    public double decimal(int column, double min, double max) {
        double value = Decimals.parse(number(column));
        if (value >= min && value <= max) {
            return value;
        }
        throw badField(column, Double.isInfinite(max) ? "a number" : "a number from " + min + " to " + max);
    }

    /** Degrees north. A value that only a longitude can have is named as a likely swap. */
    public double latitude(int column) {
        double degrees = decimal(column, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);
        if (Math.abs(degrees) > 90) {
            throw badField(column, "from -90 to 90" + (Math.abs(degrees) <= 180 ? "; lat and lon may be swapped" : ""));
        }
        return degrees;
    }

    /** Decimal metres as decimetres, rounded half up. The value may be negative. */
    public long decimetres(int column) {
        try {
            return Metres.toDecimetres(number(column));
        } catch (NumberFormatException _) {
            throw badField(column, "a number of metres");
        }
    }

    /**
     * The field, with a point for its decimal mark if it is a number. Where commas do not part the fields they may be
     * decimal marks. A column that has both kinds leaves every row in doubt, as one kind may part thousands.
     */
    public String number(int column) {
        String text = text(column);
        Marks seen = marks.get(column);
        if (separator != ',') {
            seen.note(text, line);
        }
        char mark = text.indexOf(',') >= 0 ? ',' : '.';
        if (separator == ',' || text.indexOf(mark) < 0 || Double.isNaN(Decimals.parse(text.replace(',', '.')))) {
            return text;
        }
        if (seen.used != 0 && seen.used != mark) {
            throw errorAt(
                    line,
                    "%s is %s, but must have the decimal mark '%c' of earlier lines"
                            .formatted(names.get(column), quote(text), seen.used));
        }
        seen.used = mark;
        return text.replace(',', '.');
    }

    /** A complaint that this field of the current row is not what was expected, for the caller to throw. */
    public BadRowException badField(int column, String expected) {
        String text = text(column);
        return error(
                names.get(column) + " is " + (text.isEmpty() ? "empty" : quote(text)) + ", but must be " + expected);
    }

    /** A complaint about the current row, for the caller to throw. */
    public BadRowException error(String cause) {
        return new BadRowException(file + ", line " + line + ": " + cause
                + (rowNames.areLikely() ? "; the rows have one field more than the header, perhaps a row name" : ""));
    }

    private BadInputException errorAt(long lineNumber, String cause) {
        return new BadInputException(file + ", line " + lineNumber + ": " + cause);
    }

    @Override
    public void close() {
        try {
            rows.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
