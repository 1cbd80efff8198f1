package io.tailwatch.tools.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.transport.tls.CertificateAuthority;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive keeps its way to each cluster while servers and folders come and go. */
class FindingClustersTest extends ArchiverFixture {
    private final AtomicBoolean folderIsGone = new AtomicBoolean();

    private Archiver.Source oldFolder() {
        return () -> {
            if (folderIsGone.get()) {
                throw new NoSuchFileException("old/cluster.json");
            }
            return optionsOf(List.of(address));
        };
    }

    @Test
    void theHandoverNamesAStandbyWhoseGivenAddressAnotherHasTaken() throws Exception {
        MockCluster standby = successor(town, WINDOW, 41, 0);
        var owning = standby.tenure;
        standby.tenure = new LogDescription.Tenure("following", null, null, null);
        var atGiven = new AtomicReference<>(standby);
        URI given = serve(atGiven::get);
        standby.servers = List.of(serve(() -> standby));
        start(given);
        closeAndAwait(first, 1, 40);
        stop();

        MockCluster other = new MockCluster("c", town.fingerprint(), WINDOW, 1, Town::traffic);
        other.lineage = first.lineage;
        other.tenure = standby.tenure;
        atGiven.set(other);
        standby.tenure = owning;
        first.handOver(standby, 41, standby.servers.getFirst());
        start(given);
        closeAndAwait(standby, 2, 60);

        assertRight(10, 60);
    }

    @Test
    void goesOnReadingOneFolderOnceAnotherIsGoneAlsoAfterARestart() throws Exception {
        var inNewFolder = new AtomicReference<>(address);
        List<Archiver.Source> folders = List.of(oldFolder(), () -> optionsOf(List.of(inNewFolder.get())));
        start(folders);
        closeAndAwait(first, 1, 40);

        folderIsGone.set(true);
        atAddress = null;
        inNewFolder.set(serve(() -> first));
        closeAndAwait(first, 1, 60);
        awaitSaying("old/cluster.json");
        stop();
        start(folders);
        closeAndAwait(first, 1, 80);

        assertRight(10, 80);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followsToNewAddressesWhileTheCaFileIsMissingOrHalfWritten(boolean isMissing) throws Exception {
        var _ = CertificateAuthority.create(folder, "a");
        Path authority = folder.resolve(CertificateAuthority.CERT_FILE);
        start(List.of(() -> optionsOf(List.of(address)).withCredentials(authority, null)));
        closeAndAwait(first, 1, 40);
        if (isMissing) {
            Files.delete(authority);
        } else {
            Files.writeString(authority, Files.readString(authority).substring(0, 100));
        }
        awaitSaying("goes on with what it has");

        moveToALearntAddress();
        closeAndAwait(first, 1, 60);
        MockCluster next = successor(town, WINDOW, 100, 100);
        atAddress = next;
        closeAndAwait(next, 2, 140);

        assertRight(10, 60);
        assertRight(130, 140);
    }

    @Test
    void triesAnotherFoldersTokenAtAServerThatRefusesTheOneInUse() throws Exception {
        start(List.of(
                () -> optionsOf(List.of(address)).withCredentials(null, "old"),
                () -> optionsOf(List.of(address)).withCredentials(null, "new")));
        closeAndAwait(first, 1, 40);
        moveToALearntAddress();
        first.awaitRound();

        first.revokedToken = "old";
        first.awaitRound();
        closeAndAwait(first, 1, 60);

        assertRight(10, 60);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void anOutageIsNoRefusalThoughOneFoldersTokenIsRevoked(String revoked) throws Exception {
        first.tickMs = 1;
        first.revokedToken = revoked;
        start(List.of(
                () -> optionsOf(List.of(address)).withCredentials(null, "a"),
                () -> optionsOf(List.of(address)).withCredentials(null, "b")));
        closeAndAwait(first, 1, 40);

        first.hasMajority = false;
        awaitSaying("answered 503");
        first.hasMajority = true;
        closeAndAwait(first, 1, 60);

        assertRight(10, 60);
        first.takesToken = false;
        assertThatThrownBy(run::get).hasMessageContaining("401").hasMessageContaining("will soon leave");
    }

    @Test
    void aServerThatAnswersOneFolderIsNotTakenToRefuseForAnothers() throws Exception {
        first.revokedToken = "old";
        List<Way> ways = List.of(
                Way.of(optionsOf(List.of(address)).withCredentials(null, "old"), List.of()),
                Way.of(optionsOf(List.of(address)).withCredentials(null, "new"), List.of()));

        try (var threads = Executors.newVirtualThreadPerTaskExecutor();
                var discovery = new ClusterDiscovery(threads)) {
            ClusterDiscovery.Round round = discovery.look(ways);

            assertThat(round.sightings()).hasSize(1);
            assertThat(round.failures()).isEmpty();
        }
    }

    /** It is at an address of a retired folder, whose token it refuses. */
    private MockCluster standbyOnReusedHosts() throws Exception {
        MockCluster next = successor(town, WINDOW, 41, 0);
        next.revokedToken = "old";
        next.servers = List.of(serve(() -> next));
        first.closed = 40;
        start(List.of(
                () -> optionsOf(next.servers).withCredentials(null, "old"),
                () -> optionsOf(List.of(address)).withCredentials(null, "new")));
        closeAndAwait(first, 1, 40);
        return next;
    }

    @Test
    void followsASwitchToTheHostsOfAFolderWhoseTokenIsRevoked() throws Exception {
        MockCluster next = standbyOnReusedHosts();

        first.handOver(next, 41, next.servers.getFirst());
        closeAndAwait(next, 2, 60);

        assertRight(10, 60);
    }

    @Test
    void anOutageIsNoRefusalThoughAStandbyOnThoseHostsRefuses() throws Exception {
        first.tickMs = 1;
        MockCluster standby = standbyOnReusedHosts();

        first.hasMajority = false;
        int before = standby.refusals.get();
        await(() -> standby.refusals.get() > before + 4);
        first.hasMajority = true;
        closeAndAwait(first, 1, 60);

        assertRight(10, 60);
    }

    private void moveToALearntAddress() throws Exception {
        first.servers = List.of(serve(() -> first));
        await(() -> archive.first().origin().addresses().containsAll(first.servers));
        atAddress = null;
    }

    @Test
    void aFirstRunRefusesAFolderThatIsMissing() {
        folderIsGone.set(true);

        start(List.of(() -> optionsOf(List.of(address)), oldFolder()));

        assertThatThrownBy(run::get).hasCauseInstanceOf(NoSuchFileException.class);
    }
}
