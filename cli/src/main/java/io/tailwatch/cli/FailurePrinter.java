package io.tailwatch.cli;

import io.tailwatch.client.ClientException;
import io.tailwatch.model.BadInputException;
import java.io.IOException;
import java.net.BindException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Shows a failure that a user can act on as one line, and a bug with its stack trace. */
final class FailurePrinter {
    private FailurePrinter() {}

    /** Returns the exit code. */
    static int report(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            String message = userError(cause);
            if (message != null) {
                return say(message, Main.BAD_INPUT);
            }
        }
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof IOException || cause instanceof ClientException) {
                return say(Objects.requireNonNullElse(cause.getMessage(), cause.toString()), Main.FAILED);
            }
        }
        failure.printStackTrace(System.err);
        return say("failed unexpectedly: " + failure, Main.FAILED);
    }

    private static @Nullable String userError(Throwable cause) {
        return switch (cause) {
            case BadInputException e -> e.getMessage();
            case NoSuchFileException e -> e.getFile() + ": no such file or folder";
            case AccessDeniedException e -> e.getFile() + ": permission denied";
            case FileAlreadyExistsException e -> e.getFile() + ": a file of that name is in the way";
            case BindException e -> "cannot listen on a port: " + e.getMessage();
            default -> null;
        };
    }

    private static int say(String message, int exitCode) {
        System.err.println("tailwatch: " + message);
        return exitCode;
    }
}
