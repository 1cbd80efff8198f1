package io.tailwatch.consensus.disk;

import io.tailwatch.runtime.disk.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * A replica's term and vote, in Ratis's format and with a checksum. Ratis's own writer renames its draft into place even when the write has
 * failed, so a full disk would leave an empty file.
 */
public final class VoteFile implements RaftStorageMetadataFile {
    private final Path file;
    private final Consumer<IOException> onFailure;
    private RaftStorageMetadata saved;

    /** Ratis goes on with a term that it could not save, so {@code onFailure} must stop the replica. */
    public VoteFile(Path file, RaftStorageMetadata saved, Consumer<IOException> onFailure) {
        this.file = file;
        this.saved = saved;
        this.onFailure = onFailure;
    }

    public static byte[] encode(long term, String votedFor) {
        String vote = "term=" + term + "\nvotedFor=" + votedFor + "\n";
        var checksum = new CRC32C();
        checksum.update(vote.getBytes(StandardCharsets.UTF_8));
        return (vote + "crc32c=" + checksum.getValue() + "\n").getBytes(StandardCharsets.UTF_8);
    }

    /** Whether the file is not as it was written. A failure to read it says nothing, and is thrown. */
    public static boolean isLost(Path file) throws IOException {
        byte[] bytes = read(file);
        return encodeAgain(parse(bytes))
                .filter(whole -> Arrays.equals(whole, bytes))
                .isEmpty();
    }

    /** Converts a file of a release up to 0.5.0, and leaves any other as it is. */
    public static void addChecksum(Path file) throws IOException {
        Properties vote = parse(read(file));
        Optional<byte[]> converted = encodeAgain(vote);
        if (vote.size() == 2 && converted.isPresent()) {
            DurableFiles.replace(file, converted.get());
        }
    }

    private static byte[] read(Path file) throws IOException {
        return Files.notExists(file) ? new byte[0] : Files.readAllBytes(file);
    }

    private static Properties parse(byte[] bytes) throws IOException {
        Properties vote = new Properties();
        try {
            vote.load(new ByteArrayInputStream(bytes));
        } catch (IllegalArgumentException badEscape) {
            vote.clear();
        }
        return vote;
    }

    private static Optional<byte[]> encodeAgain(Properties vote) {
        try {
            long term = Long.parseLong(vote.getProperty("term", ""));
            return Optional.ofNullable(vote.getProperty("votedFor")).map(votedFor -> encode(term, votedFor));
        } catch (NumberFormatException noTerm) {
            return Optional.empty();
        }
    }

    @Override
    public synchronized RaftStorageMetadata getMetadata() {
        return saved;
    }

    /** See {@link ReplicaFolder#syncVote} for the name. */
    @Override
    public synchronized void persist(RaftStorageMetadata vote) throws IOException {
        if (vote.equals(saved)) {
            return;
        }
        try {
            Path draft = DurableFiles.draft(file);
            DurableFiles.sync(
                    Files.write(draft, encode(vote.getTerm(), vote.getVotedFor().toString())));
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            saved = vote;
        } catch (IOException e) {
            onFailure.accept(e);
            throw e;
        }
    }
}
