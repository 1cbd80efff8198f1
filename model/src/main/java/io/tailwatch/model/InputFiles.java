package io.tailwatch.model;

import java.nio.file.Files;
import java.nio.file.Path;

/** Files that a user names. */
public final class InputFiles {
    private InputFiles() {}

    /** For a file that is read more than once. A second opening of a pipe finds it empty, or waits for ever. */
    public static Path requireRegular(Path file) {
        if (Files.isRegularFile(file)) {
            return file;
        }
        if (!Files.exists(file)) {
            throw new BadInputException(file + ": no such file");
        }
        throw new BadInputException(file
                + (Files.isDirectory(file)
                        ? " is a folder, not a file"
                        : " is a pipe or a device, but must be read more than once; save it to a regular file first"));
    }
}
