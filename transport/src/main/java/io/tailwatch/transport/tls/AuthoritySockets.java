package io.tailwatch.transport.tls;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Connects only to servers of these authorities, at whatever address. It calls them by the name that they all have, so
 * that they show the cluster's certificate and not a public one.
 */
public final class AuthoritySockets extends SSLSocketFactory {
    private final SSLSocketFactory sockets;

    /** The plain sockets, which close without waiting for a reader or a peer. */
    private final Set<Socket> opened = Collections.newSetFromMap(new WeakHashMap<>());

    private boolean revoked;

    /** A public chain, which vouches only for a certificate that names this host. */
    public record PublicTrust(List<X509Certificate> chain, String host) {}

    public AuthoritySockets(List<X509Certificate> authorities) {
        this(authorities, null);
    }

    /** @param besides for a server that shows its public certificate all the same */
    public AuthoritySockets(List<X509Certificate> authorities, @Nullable PublicTrust besides) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {new AnyName(trusting(authorities), besides)}, null);
            sockets = context.getSocketFactory();
        } catch (GeneralSecurityException inMemory) {
            throw new IllegalStateException(inMemory);
        }
    }

    private static X509TrustManager trusting(List<X509Certificate> trusted) {
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (X509Certificate certificate : trusted) {
                store.setCertificateEntry("trusted-" + store.size(), certificate);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            return (X509TrustManager) trust.getTrustManagers()[0];
        } catch (IOException | GeneralSecurityException inMemory) {
            throw new IllegalStateException(inMemory);
        }
    }

    @Override
    public Socket createSocket(Socket connected, String host, int port, boolean autoClose) throws IOException {
        synchronized (this) {
            if (revoked) {
                throw new IOException("an authority has just been dropped");
            }
            opened.add(connected);
        }
        return sockets.createSocket(connected, CertificateAuthority.SHARED_NAME, port, autoClose);
    }

    /** Breaks off its connections, and makes no more. */
    synchronized void revoke() {
        revoked = true;
        for (Socket socket : opened) {
            try {
                socket.close();
            } catch (IOException _) {
                // It is closed all the same.
            }
        }
    }

    @Override
    public Socket createSocket(String host, int port) {
        throw onlyLayered();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
        throw onlyLayered();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
        throw onlyLayered();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
        throw onlyLayered();
    }

    private static UnsupportedOperationException onlyLayered() {
        return new UnsupportedOperationException("connect a plain socket first");
    }

    @Override
    public String[] getDefaultCipherSuites() {
        return sockets.getDefaultCipherSuites();
    }

    @Override
    public String[] getSupportedCipherSuites() {
        return sockets.getSupportedCipherSuites();
    }

    /** The authority signs only servers, and each may answer for its cluster. */
    private static final class AnyName extends X509ExtendedTrustManager {
        private final X509TrustManager trust;
        private final @Nullable PublicTrust besides;

        AnyName(X509TrustManager trust, @Nullable PublicTrust besides) {
            this.trust = trust;
            this.besides = besides;
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
            try {
                trust.checkServerTrusted(chain, type);
            } catch (CertificateException foreign) {
                if (besides == null || !TlsCredential.covers(chain[0], besides.host)) {
                    throw foreign;
                }
                trusting(besides.chain).checkServerTrusted(chain, type);
            }
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
                throws CertificateException {
            checkServerTrusted(chain, type);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
                throws CertificateException {
            checkServerTrusted(chain, type);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
            trust.checkClientTrusted(chain, type);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
                throws CertificateException {
            trust.checkClientTrusted(chain, type);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
                throws CertificateException {
            trust.checkClientTrusted(chain, type);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return trust.getAcceptedIssuers();
        }
    }
}
