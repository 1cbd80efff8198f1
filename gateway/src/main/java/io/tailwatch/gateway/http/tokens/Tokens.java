package io.tailwatch.gateway.http.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bearer tokens that a cluster accepts, as kept in its tokens file.
 *
 * @param format the version of the file's format
 * @param signsAs the id of the cluster that these tokens were copied from, whose phones' tokens then work here too
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Tokens(
        int format, List<Token> tokens, @Nullable String signsAs) {
    private static final int FORMAT = 2;

    private static final int SECRET_BYTES = 32;
    private static final int MIN_SECRET_CHARS = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Each allows status and metrics too. Otherwise none implies another, but that {@code query} can do all that {@code watch} can. */
    public enum Right {
        POSITIONS,
        QUERY,
        ADMIN,
        /** To read any vehicle's path. */
        VEHICLES,
        /** To read all saved positions. */
        EXPORT,
        /** To read queries, results and the live map. */
        WATCH,
        /** Nothing more. */
        METRICS;

        @JsonValue
        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** A secret and what it allows. The name goes into the audit log. */
    public record Token(String name, String secret, List<Right> rights) {
        /** With a new secret. */
        public static Token generate(String name, List<Right> rights) {
            return new Token(name, newSecret(), rights);
        }

        @Override
        public String toString() {
            return name + rights;
        }
    }

    /** Writes a new file that only its owner can read, with a token named after each right, and {@code all}. */
    public static Tokens create(Path file) {
        List<Token> tokens = new ArrayList<>();
        for (Right right : Right.values()) {
            tokens.add(Token.generate(right.label(), List.of(right)));
        }
        tokens.add(Token.generate("all", List.of(Right.values())));
        return create(file, tokens);
    }

    public static Tokens create(Path file, List<Token> tokens) {
        Tokens created = new Tokens(FORMAT, List.copyOf(tokens), null);
        try {
            DurableFiles.writeNew(file, created.toJson());
        } catch (IOException e) {
            throw new BadInputException("cannot create " + file + ": " + e, e);
        }
        return created;
    }

    public byte[] toJson() throws IOException {
        return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this);
    }

    public Tokens with(List<Token> others) {
        return new Tokens(format, List.copyOf(others), signsAs);
    }

    /** The id that phones' tokens are signed under, in the cluster that has this file. */
    public String signingId(String clusterId) {
        return Objects.requireNonNullElse(signsAs, clusterId);
    }

    /** Tells whether a server has loaded this file. It is too short to help in guessing a secret. */
    public String digest() {
        return HexFormat.of().formatHex(sha256(Json.write(this)), 0, 4);
    }

    public static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    public static Tokens read(Path file) {
        try {
            return parse(Files.readAllBytes(file), file);
        } catch (IOException e) {
            throw new BadInputException("cannot read tokens from " + file + ": " + e, e);
        }
    }

    static Tokens parse(byte[] json, Path file) {
        Tokens read;
        try {
            read = Json.MAPPER
                    .readerFor(Tokens.class)
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readValue(json);
        } catch (JsonProcessingException e) {
            // The parser's own message may quote a secret.
            JsonLocation at = Objects.requireNonNullElse(e.getLocation(), JsonLocation.NA);
            throw new BadInputException(
                    "%s has a mistake at line %d, column %d".formatted(file, at.getLineNr(), at.getColumnNr()));
        } catch (IOException _) {
            throw new BadInputException(file + " is not text");
        }
        if (read == null
                || read.format < 1
                || read.format > FORMAT
                || read.tokens == null
                || read.tokens.contains(null)) {
            throw new BadInputException(file + " is not a tokens file of format 1 to " + FORMAT);
        }
        for (Token token : read.tokens) {
            if (token.secret == null || token.secret.length() < MIN_SECRET_CHARS || token.rights == null) {
                throw new BadInputException("%s: token '%s' needs rights and a secret of at least %d characters"
                        .formatted(file, token.name, MIN_SECRET_CHARS));
            }
        }
        return read.format == FORMAT
                ? read
                : new Tokens(
                        FORMAT, read.tokens.stream().map(Tokens::fromFormat1).toList(), null);
    }

    /** A token that could do everything still reads paths. There was no export then, so none may use it. */
    private static Token fromFormat1(Token token) {
        return token.rights.containsAll(List.of(Right.POSITIONS, Right.QUERY, Right.ADMIN))
                        && !token.rights.contains(Right.VEHICLES)
                ? new Token(
                        token.name,
                        token.secret,
                        Stream.concat(token.rights.stream(), Stream.of(Right.VEHICLES))
                                .toList())
                : token;
    }

    /** The secret of the token that has this right and the fewest others. */
    public Optional<String> secretWith(Right right) {
        return tokens.stream()
                .filter(token -> token.rights.contains(right))
                .min(Comparator.comparingInt(token -> token.rights.size()))
                .map(Token::secret);
    }

    /** Compares with every token, in a time that depends only on the length of what was presented. */
    public Optional<Token> find(String secret) {
        byte[] presented = secret.getBytes(UTF_8);
        Token found = null;
        for (Token token : tokens) {
            if (MessageDigest.isEqual(presented, token.secret.getBytes(UTF_8))) {
                found = token;
            }
        }
        return Optional.ofNullable(found);
    }

    private static String newSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return "tw_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    }
}
