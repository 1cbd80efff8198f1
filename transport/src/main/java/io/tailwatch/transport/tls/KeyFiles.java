package io.tailwatch.transport.tls;

import io.tailwatch.model.BadInputException;
import io.tailwatch.transport.tls.AuthoritySockets.PublicTrust;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's certificates as their files last had them. Files that would cut the server off are not taken up, so they
 * can be replaced in any order.
 */
public final class KeyFiles {
    /** A certificate for clients, from an authority that they trust already. The files lie beside {@code ca.pem}. */
    public static final String HTTPS_CERT = "https.pem";

    public static final String HTTPS_KEY = "https.key";

    private static final Logger LOG = LoggerFactory.getLogger(KeyFiles.class);
    private static final Duration NOTICE = Duration.ofDays(30);

    /**
     * A certificate as a status shows it.
     *
     * @param role {@code server}, {@code https}, {@code authority} if it signed the server's, or {@code other_authority}
     */
    public record Summary(String role, String serial, long expiresMs) {
        public static Summary of(String role, X509Certificate certificate) {
            return new Summary(
                    role,
                    certificate.getSerialNumber().toString(16),
                    certificate.getNotAfter().toInstant().toEpochMilli());
        }

        public boolean matters() {
            return !role.equals("other_authority");
        }
    }

    /** One consistent reading of the files. */
    public record Loaded(List<X509Certificate> authorities, TlsCredential own, Optional<TlsCredential> https) {
        public PemTrustOptions trust() {
            return new PemTrustOptions().addCertValue(Buffer.buffer(Pem.encode(authorities)));
        }

        private List<List<X509Certificate>> chains() {
            return List.of(
                    authorities, own.chain(), https.map(TlsCredential::chain).orElse(List.of()));
        }

        List<Summary> summaries() {
            List<Summary> all = new ArrayList<>(List.of(Summary.of("server", own.certificate())));
            for (X509Certificate authority : authorities) {
                all.add(Summary.of(
                        Pem.isSignedBy(own.certificate(), authority) ? "authority" : "other_authority", authority));
            }
            https.ifPresent(credential -> all.add(Summary.of("https", credential.certificate())));
            return List.copyOf(all);
        }
    }

    private record Trust(
            List<X509Certificate> authorities, @Nullable PublicTrust besides) {}

    private final Keys keys;
    private final Path httpsCert;
    private final Path httpsKey;
    private final List<Consumer<Loaded>> listeners = new ArrayList<>();

    /** It has its own lock, since this object's is held while the disk is read. */
    private final Map<Trust, AuthoritySockets> socketsByTrust = new HashMap<>();

    private volatile Loaded loaded;
    private volatile List<Summary> summaries;
    private volatile List<String> faults = List.of();
    private List<String> lastContents = List.of();
    private List<String> lastFaults = List.of();

    public KeyFiles(Keys keys) {
        this.keys = keys;
        httpsCert = keys.caCert().resolveSibling(HTTPS_CERT);
        httpsKey = keys.caCert().resolveSibling(HTTPS_KEY);
        loaded = new Loaded(
                Pem.certificates(keys.caCert()), TlsCredential.read(keys.cert(), keys.key()), Optional.empty());
        summaries = loaded.summaries();
        reread();
    }

    public Loaded loaded() {
        return loaded;
    }

    /** For calls to another cluster's servers. Their connections end when an authority is dropped. */
    public AuthoritySockets sockets(@Nullable PublicTrust besides) {
        synchronized (socketsByTrust) {
            return socketsByTrust.computeIfAbsent(
                    new Trust(loaded.authorities(), besides),
                    trust -> new AuthoritySockets(trust.authorities, besides));
        }
    }

    private void revokeSockets(List<X509Certificate> authorities) {
        synchronized (socketsByTrust) {
            List.copyOf(socketsByTrust.keySet()).stream()
                    .filter(trust -> !authorities.containsAll(trust.authorities))
                    .forEach(trust ->
                            Objects.requireNonNull(socketsByTrust.remove(trust)).revoke());
        }
    }

    /** Servers whose hosts a public certificate names show that one, so then it is trusted beside the cluster's own. */
    public static Path trustFile(Path caCert) {
        Path https = caCert.resolveSibling(HTTPS_CERT);
        if (!Files.exists(https)) {
            return caCert;
        }
        try {
            Path both = Files.createTempFile("tailwatch-", ".pem");
            both.toFile().deleteOnExit();
            return Files.writeString(both, Files.readString(caCert) + "\n" + Files.readString(https));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public List<Summary> summaries() {
        return summaries;
    }

    public synchronized void onChange(Consumer<Loaded> listener) {
        listeners.add(listener);
    }

    /** Waits for the disk. A fault is reported when it is seen twice, since files are replaced one by one. */
    public synchronized void reread() {
        List<String> contents = Stream.of(keys.caCert(), keys.cert(), keys.key(), httpsCert, httpsKey)
                .map(KeyFiles::contentsOf)
                .toList();
        // A certificate that was refused as not yet valid can become so.
        if (contents.equals(lastContents) && lastFaults.isEmpty()) {
            return;
        }
        List<String> found = new ArrayList<>();
        Loaded read = withHttps(withOwn(loaded, found), found);
        faults = contents.equals(lastContents) ? List.copyOf(found) : List.of();
        lastContents = contents;
        lastFaults = found;
        if (!read.chains().equals(loaded.chains())) {
            loaded = read;
            revokeSockets(read.authorities());
            listeners.forEach(listener -> listener.accept(read));
            summaries = read.summaries();
            LOG.info("The certificates are now {}", summaries);
        }
    }

    private static String contentsOf(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            return e.toString();
        }
    }

    private Loaded withOwn(Loaded before, List<String> found) {
        try {
            List<X509Certificate> authorities = Pem.certificates(keys.caCert());
            TlsCredential own = TlsCredential.read(keys.cert(), keys.key());
            if (authorities.stream().noneMatch(authority -> Pem.isSignedBy(own.certificate(), authority))) {
                throw new BadInputException(keys.cert() + " is signed by no authority in " + keys.caCert());
            }
            requireInDate(own, before.own(), keys.cert());
            return new Loaded(authorities, own, before.https());
        } catch (BadInputException e) {
            found.add(e.getMessage() + "; the server keeps the certificate and authorities that it had");
            return before;
        }
    }

    private Loaded withHttps(Loaded before, List<String> found) {
        if (!Files.exists(httpsCert) && !Files.exists(httpsKey)) {
            return new Loaded(before.authorities(), before.own(), Optional.empty());
        }
        try {
            TlsCredential https = TlsCredential.read(httpsCert, httpsKey);
            requireInDate(https, before.https().orElse(before.own()), httpsCert);
            return new Loaded(before.authorities(), before.own(), Optional.of(https));
        } catch (BadInputException e) {
            found.add(e.getMessage() + "; clients get the certificate that they got before");
            return before;
        }
    }

    static void requireInDate(TlsCredential read, TlsCredential inUse, Path file) {
        try {
            if (!read.certificate().equals(inUse.certificate())) {
                read.certificate().checkValidity();
            }
        } catch (CertificateException e) {
            throw new BadInputException(file + " is not valid now: " + e.getMessage(), e);
        }
    }

    /** Files that were not taken up, and certificates that expire within 30 days. */
    public List<String> problems(long nowMillis) {
        List<String> lines = new ArrayList<>(faults);
        for (Summary certificate : summaries) {
            if (certificate.matters() && certificate.expiresMs - nowMillis < NOTICE.toMillis()) {
                lines.add("the %s certificate %s at %s; see tailwatch certificate --help"
                        .formatted(
                                certificate.role,
                                certificate.expiresMs < nowMillis ? "expired" : "expires",
                                Instant.ofEpochMilli(certificate.expiresMs)));
            }
        }
        return lines;
    }
}
