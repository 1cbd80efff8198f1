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
import java.util.Arrays;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/** Trusts the certificates that a PEM file has at each handshake, so that an authority is replaced with no restart. */
final class TrustFile {
    private final Path file;
    private byte[] pem;
    private X509ExtendedTrustManager trust;

    TrustFile(Path file) {
        this.file = file;
        try {
            pem = Files.readAllBytes(InputFiles.requireRegular(file));
            trust = parse(pem);
        } catch (IOException | GeneralSecurityException e) {
            throw new BadInputException("cannot read a PEM certificate from " + file, e);
        }
    }

    private static X509ExtendedTrustManager parse(byte[] pem) throws IOException, GeneralSecurityException {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        for (Certificate authority :
                CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(pem))) {
            trusted.setCertificateEntry("ca-" + trusted.size(), authority);
        }
        if (trusted.size() == 0) {
            throw new CertificateException("it holds none");
        }
        return trusting(trusted);
    }

    /** @param trusted null for the JDK's authorities */
    static X509ExtendedTrustManager trusting(@Nullable KeyStore trusted) throws GeneralSecurityException {
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(trusted);
        return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    }

    synchronized X509ExtendedTrustManager current() {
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
}
