package io.tailwatch.transport.tls;

import io.tailwatch.model.BadInputException;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One certificate and its key, whose files may be replaced in any order. One thread's. */
public final class CertificateFiles {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateFiles.class);

    private final Path cert;
    private final Path key;
    private TlsCredential current;
    private int faultsInARow;

    public CertificateFiles(Path cert, Path key) {
        this.cert = cert;
        this.key = key;
        current = TlsCredential.read(cert, key);
    }

    public TlsCredential current() {
        return current;
    }

    /** Gives a new one that is fit for use. A fault is logged when it is seen twice, since files are replaced one by one. */
    public Optional<TlsCredential> reread() {
        try {
            TlsCredential read = TlsCredential.read(cert, key);
            KeyFiles.requireInDate(read, current, cert);
            faultsInARow = 0;
            if (!read.chain().equals(current.chain())) {
                current = read;
                LOG.info("The certificate is now {}", KeyFiles.Summary.of("https", read.certificate()));
                return Optional.of(read);
            }
        } catch (BadInputException e) {
            if (++faultsInARow == 2) {
                LOG.warn("{}; clients get the certificate that they got before", e.getMessage());
            }
        }
        return Optional.empty();
    }
}
