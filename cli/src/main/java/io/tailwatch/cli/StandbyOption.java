package io.tailwatch.cli;

import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Predecessor;
import io.tailwatch.tools.standby.StandbyOf;
import io.tailwatch.transport.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The cluster that a new one follows. */
final class StandbyOption {
    @Option(
            names = "--standby-of",
            paramLabel = "DIR",
            description = "The folder of a running cluster to follow until switch. Its settings are the defaults.")
    private @Nullable Path path;

    /** That cluster's folder, if it has keys and tokens to pass on. */
    @Nullable
    ClusterFolder keys() {
        if (path == null || !new ClusterFolder(path).usesTls()) {
            return null;
        }
        if (Files.notExists(path.resolve(CertificateAuthority.KEY_FILE))) {
            throw new BadInputException(path + " has no ca.key, and its servers would refuse a standby that another"
                    + " authority signs. Put ca.key back. If it is lost, first run certificate new-authority with that"
                    + " folder, and give its servers the new ca.pem");
        }
        return new ClusterFolder(path);
    }

    /** The one that either option names. None if the other folder is gone, so that the same command still resumes. */
    @Nullable
    Predecessor orElse(RestoreOption restore, ClusterFolder folder) throws IOException {
        if (path == null) {
            return restore.predecessorOf(folder);
        }
        if (restore.isNamed()) {
            throw new BadInputException("give --restore or --standby-of, not both");
        }
        ClusterFolder old = new ClusterFolder(path);
        boolean resumes = !old.exists() && folder.exists() && folder.config().origin() != null;
        return resumes ? null : new StandbyOf(old, Roster.clientOptions(old, Right.EXPORT));
    }
}
