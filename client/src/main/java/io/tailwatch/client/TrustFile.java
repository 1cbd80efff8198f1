package io.tailwatch.client;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.InputFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Trusts the certificates that a PEM file has at each handshake, so that an authority is replaced with no restart. */
final class TrustFile implements X509TrustManager {
    private final Path file;
    private byte[] pem;
    private X509TrustManager trust;

    private TrustFile(Path file) throws IOException, GeneralSecurityException {
        this.file = file;
        pem = Files.readAllBytes(InputFiles.requireRegular(file));
        trust = parse(pem);
    }

    /** The JDK adds the check of the host's name. */
    static SSLContext context(Path file) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {new TrustFile(file)}, null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new BadInputException("cannot read a PEM certificate from " + file, e);
        }
    }

    private static X509TrustManager parse(byte[] pem) throws IOException, GeneralSecurityException {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        for (Certificate authority :
                CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(pem))) {
            trusted.setCertificateEntry("ca-" + trusted.size(), authority);
        }
        if (trusted.size() == 0) {
            throw new CertificateException("it holds none");
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(trusted);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }

    private synchronized X509TrustManager current() {
        try {
            byte[] now = Files.readAllBytes(file);
            if (!Arrays.equals(now, pem)) {
                trust = parse(now);
                pem = now;
            }
            return trust;
        } catch (IOException | GeneralSecurityException halfWritten) {
            return trust;
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        current().checkServerTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        current().checkClientTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return current().getAcceptedIssuers();
    }
}
