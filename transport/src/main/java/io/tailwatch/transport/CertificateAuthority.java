package io.tailwatch.transport;

import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A cluster's own authority, which signs its servers' certificates. Every file it writes is for its owner alone, and
 * none is ever overwritten. Servers need {@code ca.pem} but not {@code ca.key}.
 */
public final class CertificateAuthority {
    public static final String CERT_FILE = "ca.pem";
    public static final String KEY_FILE = "ca.key";

    private static final Duration LIFETIME = Duration.ofDays(3650);
    /** A server whose clock is behind must still accept a new certificate. */
    private static final Duration BACKDATING = Duration.ofDays(1);

    private final Path certFile;
    private final X509CertificateHolder cert;
    private final PrivateKey key;

    private CertificateAuthority(Path folder) throws IOException {
        certFile = folder.resolve(CERT_FILE);
        cert = readPem(certFile, X509CertificateHolder.class);
        key = new JcaPEMKeyConverter().getPrivateKey(readPem(folder.resolve(KEY_FILE), PrivateKeyInfo.class));
    }

    /** Writes a new authority's {@code ca.pem} and {@code ca.key}. */
    public static CertificateAuthority create(Path folder, String clusterId) {
        try {
            KeyPair pair = newKeyPair();
            X500Name name = name("Tailwatch " + clusterId);
            X509v3CertificateBuilder draft = draft(name, name, pair)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            writePem(folder.resolve(KEY_FILE), new JcaPKCS8Generator(pair.getPrivate(), null));
            writePem(folder.resolve(CERT_FILE), sign(draft, pair.getPrivate()));
            return open(folder);
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new BadInputException("Cannot write the cluster's keys in " + folder + ": " + e, e);
        }
    }

    /** Reads what {@link #create} wrote, to sign for a server that is added later. */
    public static CertificateAuthority open(Path folder) {
        try {
            return new CertificateAuthority(folder);
        } catch (IOException e) {
            throw new BadInputException("Cannot read the cluster's authority in " + folder + ": " + e, e);
        }
    }

    /** Writes a server's key, and its certificate for its host, good for serving and for calling. */
    public Keys issue(Member server, Path serverCert, Path serverKey) {
        try {
            KeyPair pair = newKeyPair();
            int kind = IPAddress.isValid(server.host()) ? GeneralName.iPAddress : GeneralName.dNSName;
            KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            X509v3CertificateBuilder draft = draft(cert.getSubject(), name("Tailwatch server " + server.id()), pair)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(cert.getSubjectPublicKeyInfo()))
                    .addExtension(
                            Extension.subjectAlternativeName,
                            false,
                            new GeneralNames(new GeneralName(kind, server.host())));
            writePem(serverKey, new JcaPKCS8Generator(pair.getPrivate(), null));
            writePem(serverCert, sign(draft, key));
            return new Keys(certFile, serverCert, serverKey);
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new BadInputException("Cannot write the keys of server " + server.id() + ": " + e, e);
        }
    }

    private static KeyPair newKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X500Name name(String commonName) {
        return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
    }

    private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, KeyPair pair)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, new SecureRandom()).setBit(127),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(LIFETIME)),
                        subject,
                        pair.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(pair.getPublic()));
    }

    private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey signer)
            throws OperatorCreationException {
        return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer));
    }

    private static void writePem(Path file, Object content) throws IOException {
        var text = new StringWriter();
        try (var pem = new JcaPEMWriter(text)) {
            pem.writeObject(content);
        }
        DurableFiles.writeNew(file, text.toString().getBytes(StandardCharsets.US_ASCII));
    }

    private static <T> T readPem(Path file, Class<T> type) throws IOException {
        try (var pem = new PEMParser(Files.newBufferedReader(file))) {
            Object content = pem.readObject();
            if (!type.isInstance(content)) {
                throw new IOException(file + " does not hold a " + type.getSimpleName());
            }
            return type.cast(content);
        }
    }
}
