package io.tailwatch.client;

import io.tailwatch.model.BadInputException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/** Leaves a server's certificate to the JDK, but checks the name itself where {@link Targets} has put an address for it. */
final class ServerTrust extends X509ExtendedTrustManager {
    private static final int DNS_NAME = 2;

    private final Supplier<X509ExtendedTrustManager> trust;
    private final Targets targets;

    private ServerTrust(Supplier<X509ExtendedTrustManager> trust, Targets targets) {
        this.trust = trust;
        this.targets = targets;
    }

    /** @param caCert null for the JDK's authorities */
    static SSLContext context(@Nullable Path caCert, Targets targets) {
        try {
            Supplier<X509ExtendedTrustManager> trust;
            if (caCert == null) {
                X509ExtendedTrustManager usual = TrustFile.trusting(null);
                trust = () -> usual;
            } else {
                trust = new TrustFile(caCert)::current;
            }
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {new ServerTrust(trust, targets)}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new BadInputException("cannot set up TLS: " + e, e);
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        Optional<String> name = nameOf(((SSLSocket) socket).getHandshakeSession());
        if (name.isPresent()) {
            checkNamed(chain, type, name.get());
        } else {
            trust.get().checkServerTrusted(chain, type, socket);
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        Optional<String> name = nameOf(engine.getHandshakeSession());
        if (name.isPresent()) {
            checkNamed(chain, type, name.get());
        } else {
            trust.get().checkServerTrusted(chain, type, engine);
        }
    }

    private Optional<String> nameOf(SSLSession session) {
        return Optional.ofNullable(session.getPeerHost()).flatMap(host -> targets.nameAt(host, session.getPeerPort()));
    }

    private void checkNamed(X509Certificate[] chain, String type, String name) throws CertificateException {
        checkServerTrusted(chain, type);
        for (List<?> listed : Objects.requireNonNullElse(chain[0].getSubjectAlternativeNames(), List.<List<?>>of())) {
            if (listed.get(0).equals(DNS_NAME) && name.equalsIgnoreCase((String) listed.get(1))) {
                return;
            }
        }
        throw new CertificateException("the certificate is not for " + name);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        trust.get().checkServerTrusted(chain, type);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return trust.get().getAcceptedIssuers();
    }

    // The rest is for servers.

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        throw new CertificateException("a client has no clients");
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        checkClientTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        checkClientTrusted(chain, type);
    }
}
