package io.tailwatch.control;

import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;

/** Writes a {@link QueryFile}, whose order the caller keeps. It never closes the stream. */
public final class QueryFileWriter {
    private record ChangeLine(long changed, long version, long tick) {}

    private final OutputStream out;
    private final SequenceWriter lines;
    private long count;

    public QueryFileWriter(OutputStream out, QueryFile.Header header) throws IOException {
        this.out = out;
        lines = Json.MAPPER
                .writer()
                .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
                .withRootValueSeparator("\n")
                .writeValues(out)
                .write(header);
    }

    public void write(QueryFile.Life life) throws IOException {
        lines.write(QueryFile.Line.of(life));
        count++;
    }

    void write(RecentChanges.Change change) throws IOException {
        lines.write(new ChangeLine(change.key(), change.version(), change.tick()));
        count++;
    }

    void flush() throws IOException {
        lines.flush();
    }

    public void finish() throws IOException {
        lines.write(Map.of("end", count)).flush();
        out.write('\n');
    }
}
