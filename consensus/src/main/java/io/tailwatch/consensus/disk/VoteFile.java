package io.tailwatch.consensus.disk;

import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Properties;
import java.util.function.Consumer;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * A replica's term and vote, in Ratis's format. Ratis's own writer renames its draft into place even when the write has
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
        return ("term=" + term + "\nvotedFor=" + votedFor + "\n").getBytes(StandardCharsets.UTF_8);
    }

    /** Whether the file has lost what it held. A failure to read it says nothing, and is thrown. */
    public static boolean isLost(Path file) throws IOException {
        if (Files.notExists(file)) {
            return true;
        }
        Properties vote = new Properties();
        vote.load(new StringReader(Files.readString(file, StandardCharsets.ISO_8859_1)));
        return !vote.getProperty("term", "").matches("\\d+") || vote.getProperty("votedFor") == null;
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
