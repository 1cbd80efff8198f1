package io.tailwatch.transport.tls;

import io.tailwatch.model.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;

/** Certificates and keys as PEM text. */
public final class Pem {
    private static final int LINE_LENGTH = 64;

    private Pem() {}

    /** At least one, in the file's order. */
    public static List<X509Certificate> certificates(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            List<X509Certificate> all = CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (all.isEmpty()) {
                throw new BadInputException(file + " holds no certificate");
            }
            return all;
        } catch (IOException | CertificateException e) {
            throw new BadInputException("cannot read a certificate from " + file + ": " + e, e);
        }
    }

    /** Without Bouncy Castle, whose signed jars take a starting server half a second to check. */
    static byte[] encode(List<X509Certificate> certificates) {
        Base64.Encoder lines = Base64.getMimeEncoder(LINE_LENGTH, new byte[] {'\n'});
        var text = new StringBuilder();
        try {
            for (X509Certificate certificate : certificates) {
                text.append("-----BEGIN CERTIFICATE-----\n")
                        .append(lines.encodeToString(certificate.getEncoded()))
                        .append("\n-----END CERTIFICATE-----\n");
            }
        } catch (CertificateException wasParsed) {
            throw new IllegalStateException(wasParsed);
        }
        return text.toString().getBytes(StandardCharsets.US_ASCII);
    }

    public static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException another) {
            return false;
        }
    }
}
