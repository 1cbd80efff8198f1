package io.tailwatch.tools.archive;

import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/** How far a history had got when its newest file expired. A cluster whose clock stands still has those ticks yet. */
record ExpiredEnd(long lastTick, LastWitness.Digest witness) {
    private static final int FORMAT = 1;

    private static Path fileIn(ArchiveFolder folder) {
        return folder.path().resolve("expired");
    }

    static Optional<ExpiredEnd> read(ArchiveFolder folder) throws IOException {
        try {
            ByteBuffer in = ByteBuffer.wrap(DurableFiles.read(fileIn(folder)));
            int format = in.getInt();
            if (format != FORMAT) {
                throw new BadInputException("%s has format %d, but this version reads formats up to %d"
                        .formatted(fileIn(folder), format, FORMAT));
            }
            return Optional.of(new ExpiredEnd(in.getLong(), new LastWitness.Digest(in.getLong(), in.getLong())));
        } catch (NoSuchFileException | DurableFiles.DamagedException unknown) {
            return Optional.empty();
        }
    }

    void write(ArchiveFolder folder) throws IOException {
        ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + 3 * Long.BYTES)
                .putInt(FORMAT)
                .putLong(lastTick)
                .putLong(witness.tick())
                .putLong(witness.sum());
        DurableFiles.replace(fileIn(folder), DurableFiles.seal(out.array()));
    }
}
