package io.tailwatch.transport.tls;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Hosts;
import io.tailwatch.runtime.disk.PrivateFiles;
import io.tailwatch.transport.Member;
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
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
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
 * A cluster's own authority, which signs its servers' certificates. Every file it writes is for its owner alone. Servers
 * need {@code ca.pem} but not {@code ca.key}. While an authority is being replaced, {@code ca.pem} lists both, and the
 * key is the new one's.
 */
public final class CertificateAuthority {
    public static final String CERT_FILE = "ca.pem";
    public static final String KEY_FILE = "ca.key";
    public static final Duration LIFETIME = Duration.ofDays(3650);

    /** Every server has this name too, because a load balancer checks all that are behind it against one. */
    public static final String SHARED_NAME = "tailwatch.internal";

    /** A server whose clock is behind must still accept a new certificate. */
    private static final Duration BACKDATING = Duration.ofDays(1);

    private final Path certFile;
    private final X509Certificate cert;
    private final PrivateKey key;

    private CertificateAuthority(Path folder) throws IOException, GeneralSecurityException {
        certFile = folder.resolve(CERT_FILE);
        key = readKey(folder.resolve(KEY_FILE));
        for (X509Certificate listed : Pem.certificates(certFile)) {
            if (listed.getPublicKey().getAlgorithm().equals("EC") && TlsCredential.isKeyOf(key, listed)) {
                cert = listed;
                return;
            }
        }
        throw new IOException(KEY_FILE + " is the key of no certificate in " + CERT_FILE);
    }

    /** Writes a new authority's {@code ca.pem} and {@code ca.key}. */
    public static CertificateAuthority create(Path folder, String clusterId) {
        if (Files.exists(folder.resolve(CERT_FILE)) || Files.exists(folder.resolve(KEY_FILE))) {
            throw new BadInputException(folder + " already holds an authority");
        }
        return write(folder, clusterId, List.of(), LIFETIME);
    }

    /** Makes a new authority the one that signs. Those in {@code ca.pem} stay trusted, and their key is not needed. */
    public static CertificateAuthority addSuccessor(Path folder, String clusterId, Duration lifetime) {
        return write(folder, clusterId, Pem.certificates(folder.resolve(CERT_FILE)), lifetime);
    }

    /** The list comes first, so that a crash leaves no key without its certificate. */
    private static CertificateAuthority write(
            Path folder, String clusterId, List<X509Certificate> others, Duration lifetime) {
        try {
            KeyPair pair = newKeyPair();
            // Some clients find a certificate's authority by name alone, so no two have the same.
            String tag = others.isEmpty() ? "" : " " + HexFormat.of().toHexDigits(new SecureRandom().nextInt());
            X500Name name = name("Tailwatch " + clusterId + tag);
            X509v3CertificateBuilder unsigned = unsigned(
                            name, name, pair, Instant.now().plus(lifetime))
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            List<Object> listed = new ArrayList<>(others);
            listed.add(sign(unsigned, pair.getPrivate()));
            writePem(folder.resolve(CERT_FILE), listed);
            writePem(folder.resolve(KEY_FILE), List.of(new JcaPKCS8Generator(pair.getPrivate(), null)));
            return open(folder);
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new BadInputException("Cannot write the cluster's keys in " + folder + ": " + e, e);
        }
    }

    /** The authority that signs. */
    public static CertificateAuthority open(Path folder) {
        try {
            return new CertificateAuthority(folder);
        } catch (IOException | GeneralSecurityException e) {
            throw new BadInputException("Cannot read the cluster's authority in " + folder + ": " + e, e);
        }
    }

    public X509Certificate certificate() {
        return cert;
    }

    /** Takes every other authority out of {@code ca.pem}. */
    public void dropOthers() throws IOException {
        writePem(certFile, List.of(cert));
    }

    public Keys issue(Member server, Path serverCert, Path serverKey) {
        return issue(server, serverCert, serverKey, LIFETIME);
    }

    /** Writes a server's key, and its certificate for its host, good for serving and for calling. It ends with the authority at the latest. */
    public Keys issue(Member server, Path serverCert, Path serverKey, Duration lifetime) {
        Instant end = Collections.min(
                List.of(Instant.now().plus(lifetime), cert.getNotAfter().toInstant()));
        if (end.isBefore(Instant.now())) {
            throw new BadInputException(
                    "the authority expired at " + end + "; see tailwatch certificate new-authority");
        }
        try {
            KeyPair pair = newKeyPair();
            int kind = IPAddress.isValid(server.host()) ? GeneralName.iPAddress : GeneralName.dNSName;
            GeneralName[] names = {
                new GeneralName(kind, Hosts.withoutLastDot(server.host())),
                new GeneralName(GeneralName.dNSName, SHARED_NAME)
            };
            KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            X500Name issuer =
                    X500Name.getInstance(cert.getSubjectX500Principal().getEncoded());
            X509v3CertificateBuilder unsigned = unsigned(issuer, name("Tailwatch server " + server.id()), pair, end)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(cert.getPublicKey()))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
            writePem(serverKey, List.of(new JcaPKCS8Generator(pair.getPrivate(), null)));
            writePem(serverCert, List.of(sign(unsigned, key)));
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

    private static X509v3CertificateBuilder unsigned(X500Name issuer, X500Name subject, KeyPair pair, Instant end)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, new SecureRandom()).setBit(127),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(end),
                        subject,
                        pair.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(pair.getPublic()));
    }

    private static X509CertificateHolder sign(X509v3CertificateBuilder unsigned, PrivateKey signer)
            throws OperatorCreationException {
        return unsigned.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer));
    }

    private static void writePem(Path file, List<?> contents) throws IOException {
        var text = new StringWriter();
        try (var pem = new JcaPEMWriter(text)) {
            for (Object content : contents) {
                pem.writeObject(content);
            }
        }
        PrivateFiles.replace(file, text.toString().getBytes(StandardCharsets.US_ASCII));
    }

    private static PrivateKey readKey(Path file) throws IOException {
        try (var pem = new PEMParser(Files.newBufferedReader(file))) {
            if (pem.readObject() instanceof PrivateKeyInfo key) {
                return new JcaPEMKeyConverter().getPrivateKey(key);
            }
            throw new IOException(file + " does not hold a private key");
        }
    }
}
