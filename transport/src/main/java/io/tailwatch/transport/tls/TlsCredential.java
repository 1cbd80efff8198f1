package io.tailwatch.transport.tls;

import io.netty.util.NetUtil;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Hosts;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.impl.KeyStoreHelper;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;

/** A chain of certificates and the private key of its first, as read from two PEM files. */
public record TlsCredential(List<X509Certificate> chain, PrivateKey key, PemKeyCertOptions options) {
    private static final int DNS_NAME = 2;
    private static final int IP_ADDRESS = 7;

    /** Fails unless the key is the certificate's. */
    public static TlsCredential read(Path certFile, Path keyFile) {
        List<X509Certificate> chain = Pem.certificates(certFile);
        try {
            Buffer key = Buffer.buffer(Files.readAllBytes(keyFile));
            Buffer certificates = Buffer.buffer(Pem.encode(chain));
            KeyStore store = KeyStoreHelper.loadKeyCert(List.of(key), List.of(certificates));
            var secret = (PrivateKey)
                    store.getKey(store.aliases().nextElement(), KeyStoreHelper.DUMMY_PASSWORD.toCharArray());
            if (!isKeyOf(secret, chain.getFirst())) {
                throw new BadInputException(keyFile + " is not the key of " + certFile);
            }
            return new TlsCredential(
                    chain, secret, new PemKeyCertOptions().setKeyValue(key).setCertValue(certificates));
        } catch (BadInputException e) {
            throw e;
        } catch (Exception e) {
            throw new BadInputException("cannot read the key of " + certFile + " from " + keyFile + ": " + e, e);
        }
    }

    static boolean isKeyOf(PrivateKey key, X509Certificate certificate) throws GeneralSecurityException {
        Signature signature =
                Signature.getInstance(key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        return signature.verify(signed);
    }

    @Override
    public String toString() {
        return certificate().getSubjectX500Principal().toString(); // Keeps the key out of logs.
    }

    public X509Certificate certificate() {
        return chain.getFirst();
    }

    /** Whether a client that calls this name or address would take the certificate for it. */
    public boolean covers(String host) {
        return covers(certificate(), host);
    }

    static boolean covers(X509Certificate certificate, String called) {
        String host = Hosts.withoutLastDot(called);
        boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        try {
            for (List<?> name :
                    Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of())) {
                String value = String.valueOf(name.get(1));
                boolean matches = isAddress
                        ? name.getFirst().equals(IP_ADDRESS)
                                && InetAddress.ofLiteral(value).equals(InetAddress.ofLiteral(host))
                        : name.getFirst().equals(DNS_NAME)
                                && (value.equalsIgnoreCase(host)
                                        || value.equalsIgnoreCase(host.replaceFirst("^[^.]*", "*")));
                if (matches) {
                    return true;
                }
            }
            return false;
        } catch (CertificateParsingException unreadableNames) {
            return false;
        }
    }
}
