package io.tailwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tokens as their file last had them. A file with a mistake can take tokens away, but adds or changes none. */
public final class TokenFile implements Supplier<Tokens> {
    private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);
    private static final Duration REREAD = Duration.ofSeconds(1);

    /** JSON has no comments, but people write them. Strings are matched too, since a secret may hold their signs. */
    private static final Pattern STRING_OR_COMMENT =
            Pattern.compile("(\"[^\"\\n]*\")|(?://|#).*|(?s:/\\*.*?(?:\\*/|\\z)|<!--.*?(?:-->|\\z))");

    private static final Pattern EMPTY_LIST = Pattern.compile("(?:\\A|\"tokens\"\\s*:)\\s*(?:\\[[\\s,]*]|null)");

    private final Path file;
    private volatile Tokens tokens;
    private volatile Optional<String> problem = Optional.empty();
    private String lastText = "";

    /** The loop waits for the disk. */
    public TokenFile(Path file, Tokens first, Loop loop) {
        this.file = file;
        tokens = first;
        loop.every(REREAD, this::reread);
    }

    /** The same object for as long as nothing changes. */
    @Override
    public Tokens get() {
        return tokens;
    }

    /** What is wrong with the file. */
    public Optional<String> problem() {
        return problem;
    }

    private void reread() {
        String text = "";
        try {
            text = new String(Files.readAllBytes(file), UTF_8);
            use(Tokens.parse(text, file));
            problem = Optional.empty();
        } catch (IOException | BadInputException e) {
            String cause = e instanceof IOException ? "cannot read " + file + ": " + e : e.getMessage();
            if (problem.isEmpty()) {
                LOG.warn("{}", cause);
            }
            problem = Optional.of(cause + "; until it is mended, no token is added or changed");
            // Text that has just changed may be half written.
            if (text.equals(lastText)) {
                dropThoseMissingFrom(text);
            }
        }
        lastText = text;
    }

    /** Text with no secret at all is no edit of the file, unless its list has been emptied. */
    private void dropThoseMissingFrom(String text) {
        if (EMPTY_LIST.matcher(text).find()
                || tokens.tokens().stream().anyMatch(token -> text.contains(token.secret()))) {
            String uncommented = STRING_OR_COMMENT.matcher(text).replaceAll("$1");
            use(tokens.with(tokens.tokens().stream()
                    .filter(token -> uncommented.contains(token.secret()))
                    .toList()));
        }
    }

    private void use(Tokens read) {
        if (!read.equals(tokens)) {
            tokens = read;
            LOG.info("The tokens are now {}", read.tokens());
        }
    }
}
