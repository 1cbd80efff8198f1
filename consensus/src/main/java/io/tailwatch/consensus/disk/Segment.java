package io.tailwatch.consensus.disk;

import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file of Ratis's log, whose name says which entries it holds.
 *
 * @param last {@code Long.MAX_VALUE} for the one that is being written
 */
public record Segment(Path file, long first, long last) {
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_)?(\\d{1,18})(?:-(\\d{1,18}))?");

    static Optional<Segment> of(Path file) {
        Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
        if (!name.matches()) {
            return Optional.empty();
        }
        long last = name.group(2) == null ? Long.MAX_VALUE : Long.parseLong(name.group(2));
        return Optional.of(new Segment(file, Long.parseLong(name.group(1)), last));
    }
}
