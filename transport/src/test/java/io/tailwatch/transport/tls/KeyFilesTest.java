package io.tailwatch.transport.tls;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.transport.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFilesTest {
    private static final Member SERVER = new Member(0, "alpha", 1, 2);

    @TempDir
    Path folder;

    private CertificateAuthority authority;
    private Keys keys;
    private KeyFiles files;
    private final List<KeyFiles.Loaded> changes = new ArrayList<>();

    @BeforeEach
    void start() {
        authority = CertificateAuthority.create(folder, "test");
        keys = authority.issue(SERVER, folder.resolve("0.pem"), folder.resolve("0.key"));
        files = new KeyFiles(keys);
        files.onChange(changes::add);
    }

    private List<String> problems() {
        files.reread();
        files.reread();
        return files.problems(System.currentTimeMillis());
    }

    @Test
    void aCertificateIsTakenUpOnlyWithItsKey() throws IOException {
        Keys renewed = authority.issue(SERVER, folder.resolve("new.pem"), folder.resolve("new.key"));

        Files.copy(renewed.cert(), keys.cert(), StandardCopyOption.REPLACE_EXISTING);
        assertThat(problems()).singleElement().asString().contains("0.key is not the key of");
        assertThat(changes).isEmpty();
        Files.copy(renewed.key(), keys.key(), StandardCopyOption.REPLACE_EXISTING);

        assertThat(problems()).isEmpty();
        assertThat(changes).map(loaded -> loaded.own().chain()).containsExactly(Pem.certificates(renewed.cert()));
    }

    @Test
    void theAuthorityThatSignedItsOwnCertificateIsNeverDropped() throws IOException {
        CertificateAuthority.addSuccessor(folder, "test", Duration.ofDays(1)).dropOthers();

        assertThat(problems()).singleElement().asString().contains("signed by no authority");
        assertThat(files.loaded().authorities()).containsExactly(authority.certificate());
    }

    @Test
    void expiryIsAProblemThirtyDaysAhead() {
        authority.issue(SERVER, keys.cert(), keys.key(), Duration.ofDays(31));
        long now = System.currentTimeMillis();

        assertThat(problems()).isEmpty();
        assertThat(files.problems(now + Duration.ofDays(2).toMillis()))
                .singleElement()
                .asString()
                .contains("the server certificate expires");
        assertThat(files.problems(now + Duration.ofDays(3651).toMillis()))
                .anyMatch(line -> line.contains("the authority certificate expired"));
    }

    @Test
    void aDamagedPublicCertificateStopsNeitherAStartNorARenewal() throws IOException {
        Files.writeString(folder.resolve(KeyFiles.HTTPS_CERT), "-----BEGIN CERTIFICATE-----\nMIIB");
        files = new KeyFiles(keys);
        authority.issue(SERVER, keys.cert(), keys.key());

        assertThat(problems()).singleElement().asString().contains("https.pem");
        assertThat(files.loaded().own().chain()).isEqualTo(Pem.certificates(keys.cert()));
    }
}
