package io.tailwatch.tools.archive;

import io.tailwatch.tools.archive.TickRanges.Run;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Puts things as the one who asked knows them. Who asks in clock times is answered in them, with the same offset.
 *
 * @param offset null for a question in ticks
 * @param isRemote whether it came over HTTP, from someone who has no command line and no business with the folders
 */
public record Wording(long tickMs, @Nullable ZoneOffset offset, boolean isRemote) {
    public static final Wording PLAIN = new Wording(0, null, false);

    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss xxx", Locale.ROOT);

    Wording remote() {
        return new Wording(tickMs, offset, true);
    }

    String ticks(long first, long last) {
        String ticks = new Run(first, last).toString();
        if (offset == null) {
            return ticks;
        }
        String times = first == last ? timeOf(first) : "from %s to %s".formatted(timeOf(first), timeOf(last));
        return isRemote ? "the time " + times : "%s (%s)".formatted(ticks, times);
    }

    public String moment(long tick) {
        return isRemote && offset != null ? timeOf(tick) : ticks(tick, tick);
    }

    /** A length of time. */
    public String span(long ticks) {
        return ticks + " ticks" + (offset == null ? "" : " (%d minutes)".formatted(ticks * tickMs / 60_000));
    }

    private String timeOf(long tick) {
        return TIME.format(Instant.ofEpochMilli(tick * tickMs).atOffset(Objects.requireNonNull(offset)));
    }

    String of(Object part) {
        return switch (part) {
            case Phrase phrase ->
                phrase.format().formatted(phrase.parts().stream().map(this::of).toArray());
            case List<?> clauses -> clauses.stream().map(this::of).collect(Collectors.joining("; "));
            case Run run -> ticks(run.first(), run.last());
            case Phrase.Moment at -> moment(at.tick());
            case Phrase.End(long tick) -> offset == null ? Long.toString(tick) : moment(tick);
            case Path folder -> isRemote ? "the archive" : folder.toString();
            case Phrase.Graphs(List<Path> folders) ->
                isRemote
                        ? "the archive's --graph"
                        : folders.size() == 1 ? folders.getFirst().toString() : "any of " + folders;
            case Phrase.Option.PARTIAL -> isRemote ? "“Even with gaps” (partial=true)" : "--partial";
            case Phrase.Option.HISTORY -> isRemote ? "history=N in /v1/case" : "--history";
            default -> part.toString();
        };
    }
}
