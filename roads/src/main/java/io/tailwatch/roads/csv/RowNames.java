package io.tailwatch.roads.csv;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * R and pandas can write a name before each row, and none in the header. If the last column is empty, such rows look like
 * ones that end with a separator, and every column is read as the next. This watches for rows that can be read both ways.
 */
final class RowNames {
    private final int columns;
    private final int[] numbers;

    private long firstLine;
    private String lastName = "";
    private boolean ruledOut;
    private boolean anyFits;

    /** @param numbers the columns that have a number in every row */
    RowNames(int columns, int[] numbers) {
        this.columns = columns;
        this.numbers = numbers.clone();
    }

    void note(List<String> fields, long line) {
        if (ruledOut) {
            return;
        }
        firstLine = firstLine == 0 ? line : firstLine;
        if (fields.size() > columns) {
            ruledOut = fields.getFirst().equals(lastName);
            lastName = fields.getFirst();
            anyFits = anyFits
                    || Arrays.stream(numbers).allMatch(column -> CsvTable.startsAsNumber(fields.get(column + 1)));
        } else {
            // One that is shorter still may be a footer, or the end of a file that was cut.
            ruledOut = fields.size() == columns;
        }
    }

    boolean areLikely() {
        return anyFits && !ruledOut && numbers.length > 0;
    }

    /** The first line of the rows since the last header, if they may have names. */
    OptionalLong endOfTable() {
        OptionalLong first = areLikely() ? OptionalLong.of(firstLine) : OptionalLong.empty();
        firstLine = 0;
        lastName = "";
        ruledOut = false;
        anyFits = false;
        return first;
    }
}
