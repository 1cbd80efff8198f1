package io.tailwatch.region.results;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster is written as one letter for each server's zone, or a dash for none. A capital has been added, and not yet started. */
class BackupHoldersTest {
    private final Set<Integer> down = new HashSet<>();

    @ParameterizedTest
    @ValueSource(strings = {"abc", "abcab", "aaabbbccc", "abcabcabca", "aaabbcd", "-----", "aa-bb"})
    void eachServerIsTheUsualBackupHolderOfOneInAnotherZone(String zones) {
        Set<Integer> chosen = new HashSet<>();
        for (int self = 0; self < zones.length(); self++) {
            BackupHolders backupHolders = backupHoldersOf(self, zones);
            assertThat(chosen.add(backupHolders.next(0, List.of()).orElseThrow()))
                    .isTrue();
            char own = zones.charAt(self);
            assertThat(backupHolders.up())
                    .doesNotContain(self)
                    .allMatch(backupHolder -> own == '-' || zones.charAt(backupHolder) != own);
        }
    }

    @Test
    void afterASilentBackupHolderComesOneInAThirdZone() {
        assertThat(backupHoldersOf(0, "aaabbbccc").next(0, List.of(3))).contains(6);
    }

    @Test
    void aZoneThatIsCutOffMakesNoCopyThatWouldBeLostWithIt() {
        down.addAll(List.of(2, 3, 4));
        assertThat(backupHoldersOf(0, "aabbc").next(0, List.of())).isEmpty();
    }

    @Test
    void aClusterThatCannotSurviveAZoneStillSurvivesAServer() {
        down.add(2);
        assertThat(backupHoldersOf(0, "aab").next(0, List.of())).contains(1);
    }

    @Test
    void soDoesOneThatWillOnceItsAddedServersStart() {
        down.addAll(List.of(2, 3, 4));
        assertThat(backupHoldersOf(0, "aabBC").next(0, List.of())).contains(1);
    }

    private BackupHolders backupHoldersOf(int self, String zones) {
        List<Member> members = IntStream.range(0, zones.length())
                .mapToObj(id -> new Member(
                        id,
                        "a",
                        1,
                        2,
                        zones.substring(id, id + 1).replace("-", "").toLowerCase(Locale.ROOT),
                        Character.isUpperCase(zones.charAt(id))))
                .toList();
        Liveness liveness = (Liveness) Proxy.newProxyInstance(
                Liveness.class.getClassLoader(),
                new Class<?>[] {Liveness.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "members" -> members;
                    case "isQuiet" -> false;
                    case "isUp" -> !down.contains((Integer) arguments[0]);
                    default -> Optional.empty();
                });
        return new BackupHolders(new SimulatedTime(1, Instant.EPOCH), liveness, self, () -> 1);
    }
}
