package io.tailwatch.model;

/** Input that a user can correct. The message names the cause and is shown without a stack trace. */
public class BadInputException extends RuntimeException {
    private static final int MAX_QUOTED_CHARS = 60;

    public BadInputException(String message) {
        super(message);
    }

    public BadInputException(String message, Throwable cause) {
        super(message, cause);
    }

    /** A user's text, made short and printable for a message. */
    public static String quote(String text) {
        String start = text.length() > MAX_QUOTED_CHARS ? text.substring(0, MAX_QUOTED_CHARS) + "..." : text;
        return '"' + start.replaceAll("\\p{Cntrl}", "?") + '"';
    }
}
