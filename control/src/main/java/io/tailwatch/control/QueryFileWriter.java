package io.tailwatch.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailwatch.model.wire.Json;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes a {@link QueryFile}, whose order the caller keeps. It never closes the stream. */
public final class QueryFileWriter {
    private record RowsLine(byte[] rows) {}

    private record FeedLine(FeedRow feedRow) {}

    private record ChangeLine(long changed, long version, long tick) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record LastLine(long end, @Nullable Long checksum) {}

    /** There are millions of rows, and a line for each would be five times as long. */
    private static final int IDS_IN_A_LINE = 128;

    private final List<QueryFile.OfId> waiting = new ArrayList<>();
    private final OutputStream out;
    private final boolean hasChecksum;
    private final CRC32C checksum = new CRC32C();
    private long lines;

    public QueryFileWriter(OutputStream out, QueryFile.Header header) throws IOException {
        this.out = new BufferedOutputStream(out);
        hasChecksum = header.format() != QueryFile.FORMAT_WITHOUT_ROWS;
        writeLine(header);
    }

    public void write(QueryFile.OfId known) throws IOException {
        waiting.add(known);
        if (waiting.size() == IDS_IN_A_LINE) {
            writeWaiting();
        }
    }

    private void writeWaiting() throws IOException {
        List<Row> rows =
                waiting.stream().flatMap(known -> known.rows().stream()).toList();
        if (!rows.isEmpty()) {
            writeLine(new RowsLine(RowCodec.encode(rows)));
        }
        for (QueryFile.OfId known : waiting) {
            for (QueryFile.Life life : known.lives()) {
                writeLine(QueryFile.Line.of(life));
            }
        }
        waiting.clear();
    }

    public void write(FeedRow row) throws IOException {
        writeWaiting();
        writeLine(new FeedLine(row));
    }

    void write(RecentChanges.Change change) throws IOException {
        writeWaiting();
        writeLine(new ChangeLine(change.key(), change.version(), change.tick()));
    }

    void flush() throws IOException {
        writeWaiting();
        out.flush();
    }

    public void finish() throws IOException {
        writeWaiting();
        writeLine(new LastLine(lines - 1, hasChecksum ? checksum.getValue() : null));
        flush();
    }

    private void writeLine(Object line) throws IOException {
        byte[] bytes = Json.write(line);
        checksum.update(bytes);
        out.write(bytes);
        out.write('\n');
        lines++;
    }
}
