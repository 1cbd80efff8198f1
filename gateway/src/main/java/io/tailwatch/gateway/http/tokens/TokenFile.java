package io.tailwatch.gateway.http.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens as their file last had them. A token works only while its secret is seen in the file, so one with a mistake
 * can take tokens away, but adds or changes none.
 */
public final class TokenFile implements TokenSource {
    private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);
    private static final Duration REREAD = Duration.ofMillis(250);

    /** A text that lacks a secret for less than this may be half written. */
    private static final Duration WRITING = Duration.ofSeconds(1);

    /** Between moving a file away, or emptying it, and writing its successor. */
    private static final Duration REPLACING = Duration.ofSeconds(3);

    /** JSON has no comments, but people write them. Strings are matched too, since a secret may hold their signs. */
    private static final Pattern STRING_OR_COMMENT =
            Pattern.compile("(\"[^\"\\n]*\")|(?://|#).*|(?s:/\\*.*?(?:\\*/|\\z)|<!--.*?(?:-->|\\z))");

    private final Path file;
    private final LongSupplier nanos;
    private final Map<Tokens.Token, Long> missingSince = new HashMap<>();
    private byte[] lastUsed = {};
    private volatile Tokens tokens;
    private volatile Optional<String> mistake = Optional.empty();
    private volatile long readAtNanos;

    /** The loop waits for the disk. */
    public TokenFile(Path file, Tokens first, Loop loop, LongSupplier nanos) {
        this.file = file;
        this.nanos = nanos;
        tokens = first;
        readAtNanos = nanos.getAsLong();
        loop.every(REREAD, this::reread);
    }

    @Override
    public Tokens get() {
        return tokens;
    }

    /** Goes by the time of the last read, so that a read which never returns counts too. */
    @Override
    public Optional<String> outage() {
        Optional<String> cause = mistake;
        if (nanos.getAsLong() - readAtNanos > REPLACING.toNanos()) {
            cause = cause.or(() -> Optional.of(file + " has not been read for " + REPLACING.toSeconds() + " s"));
        } else if (!tokens.tokens().isEmpty()) {
            return Optional.empty();
        }
        return cause.map(why -> why + "; until it is mended, this server accepts no token");
    }

    /** What is wrong with the file. */
    public Optional<String> problem() {
        return outage().or(() -> mistake.map(why -> why + "; until it is mended, no token is added or changed"));
    }

    private void reread() {
        long now = nanos.getAsLong();
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(file);
        } catch (IOException e) {
            report("cannot read " + file + ": " + e);
            return;
        }
        String text = new String(bytes, UTF_8);
        if (text.isBlank()) {
            report(file + " is blank");
            return;
        }
        try {
            if (mistake.isPresent() || !Arrays.equals(bytes, lastUsed)) {
                use(Tokens.parse(bytes, file));
                lastUsed = bytes;
            }
            missingSince.clear();
            mistake = Optional.empty();
        } catch (BadInputException e) {
            report(String.valueOf(e.getMessage()));
            dropThoseMissingFrom(text, now);
        }
        readAtNanos = now;
    }

    private void report(String cause) {
        if (mistake.isEmpty()) {
            LOG.warn("{}", cause);
        }
        mistake = Optional.of(cause);
    }

    private void dropThoseMissingFrom(String text, long now) {
        String uncommented = STRING_OR_COMMENT.matcher(text).replaceAll("$1");
        for (Tokens.Token token : tokens.tokens()) {
            if (holdsWhole(uncommented, token.secret())) {
                missingSince.remove(token);
            } else {
                missingSince.putIfAbsent(token, now);
            }
        }
        use(tokens.with(tokens.tokens().stream()
                .filter(token -> now - missingSince.getOrDefault(token, now) < WRITING.toNanos())
                .toList()));
    }

    /** A secret that has had characters added is another secret. */
    private static boolean holdsWhole(String text, String secret) {
        return Pattern.compile("(?m)secret\\W?\\s*:?\\s*[\"']?" + Pattern.quote(secret) + "(?:[\"']|\\s*(?:[,}]|$))")
                .matcher(text)
                .find();
    }

    private void use(Tokens read) {
        if (!read.equals(tokens)) {
            tokens = read;
            LOG.info("The tokens are now {}", read.tokens());
        }
    }
}
