package io.tailwatch.gateway.http;

import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.Loop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tokens as their file last had them. A file that is missing or wrong changes nothing. */
public final class TokenFile implements Supplier<Tokens> {
    private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);
    private static final Duration REREAD = Duration.ofSeconds(2);

    private final Path file;
    private volatile Tokens tokens;
    private boolean unreadable;

    /** The loop waits for the disk. */
    public TokenFile(Path file, Tokens first, Loop loop) {
        this.file = file;
        tokens = first;
        loop.every(REREAD, this::reread);
    }

    @Override
    public Tokens get() {
        return tokens;
    }

    private void reread() {
        try {
            Tokens read = Tokens.read(file);
            if (unreadable || !read.equals(tokens)) {
                LOG.info("The tokens are now {}", read.tokens());
            }
            tokens = read;
            unreadable = false;
        } catch (BadInputException e) {
            if (!unreadable) {
                // The parser's own message may quote a secret.
                LOG.warn("{} is missing or is not a valid tokens file; keeping the tokens as they were", file);
            }
            unreadable = true;
        }
    }
}
