package io.tailwatch.tools.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.consensus.disk.DataLock;
import io.tailwatch.control.QueryFileReader;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each fixture is from a server of that release, killed just after its last change, with the queries as it showed them. */
class StoppedServersTest {
    private static final Path FIXTURES = Path.of("src/test/resources/stopped");
    private static final long ADDED_LAST = 9007199254740993L;

    @TempDir
    Path folder;

    private final List<String> notes = new ArrayList<>();

    private Path copy(String release, String name) throws IOException {
        Path from = FIXTURES.resolve(release);
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, folder.resolve(name).resolve(from.relativize(path)));
            }
        }
        return folder.resolve(name);
    }

    /** The newest life of each id. */
    private Map<Long, JsonNode> backUp(boolean despiteDamage, Path... data) throws IOException {
        var out = new ByteArrayOutputStream();
        try (QueryFileReader in = new StoppedServers(despiteDamage, notes::add).read(List.of(data))) {
            assertThat(Backup.write(in, out).header().settings().window()).isEqualTo(5);
        }
        return byId(out.toString(UTF_8));
    }

    private static Map<Long, JsonNode> byId(String lines) throws IOException {
        Map<Long, JsonNode> queries = new TreeMap<>();
        for (String line : lines.lines().toList()) {
            JsonNode object = Json.MAPPER.readTree(line);
            if (object.has("query")) {
                queries.put(object.get("query").asLong(), object);
            }
        }
        return queries;
    }

    private static Path file(Path data, String prefix) throws IOException {
        try (Stream<Path> paths = Files.walk(data)) {
            return paths.filter(path -> path.getFileName().toString().startsWith(prefix))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static void flipAByte(Path file, int at) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[at] ^= 1;
        Files.write(file, bytes);
    }

    private static int lastAddition(Path segment) throws IOException {
        return Files.readString(segment, ISO_8859_1).lastIndexOf("AddQueries");
    }

    private static List<String> contents(Path data) throws IOException {
        List<String> all = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(data)) {
            for (Path path : paths.sorted().toList()) {
                all.add(path + " " + Files.getLastModifiedTime(path) + " " + Files.size(path));
            }
        }
        return all;
    }

    @ParameterizedTest
    @ValueSource(strings = {"c7d8627", "55da99f", "c06c42b", "49c645b", "e565b5a"})
    void hasEveryQueryAsThatReleaseShowedItAndChangesNothing(String release) throws IOException {
        Path data = copy(release, "data");
        List<String> before = contents(data);

        Map<Long, JsonNode> kept = backUp(false, data);

        Map<Long, JsonNode> shown = byId(Files.readString(FIXTURES.resolve(release + ".jsonl")));
        assertThat(kept.keySet()).hasSize(21).isEqualTo(shown.keySet());
        shown.forEach((id, query) -> {
            assertThat(kept.get(id).properties()).containsAll(query.properties());
            assertThat(kept.get(id).get("last_tick")).isEqualTo(query.get("last_tick"));
        });
        assertThat(contents(data)).isEqualTo(before);
    }

    @Test
    void allowsAWriteThatNeverFinished() throws IOException {
        Path data = copy("e565b5a", "data");
        Path segment = file(data, "log_inprogress");
        String whole = Files.readString(segment, ISO_8859_1).replaceAll("\\x00+$", "");
        Files.writeString(segment, whole + "d: a hundred bytes were to come", ISO_8859_1);

        assertThat(backUp(false, data)).hasSize(21);
    }

    @Test
    void takesTheNewestLogOfALocalCluster() throws IOException {
        Path behind = file(copy("e565b5a", "server-0"), "log_inprogress");
        Files.write(behind, Arrays.copyOf(Files.readAllBytes(behind), lastAddition(behind)));
        copy("e565b5a", "server-1");
        DurableFiles.deleteTree(copy("e565b5a", "server-2").resolve("raft/group-0"));

        assertThat(backUp(true, folder.resolve("server-0"))).hasSize(20).doesNotContainKey(ADDED_LAST);
        assertThat(backUp(false, folder)).containsKey(ADDED_LAST);
        assertThatThrownBy(() -> backUp(false, folder.resolve("server-2")))
                .hasMessageContaining("no replica of the control log");
    }

    @Test
    void refusesADamagedLogUnlessAnotherIsAsNewOrTheOperatorInsists() throws IOException {
        Path damaged = copy("e565b5a", "damaged");
        Path segment = file(damaged, "log_inprogress");
        flipAByte(segment, lastAddition(segment));

        assertThatThrownBy(() -> backUp(false, damaged)).hasMessageContaining(segment.getFileName() + " is damaged");
        assertThat(backUp(true, damaged)).hasSize(20);
        notes.clear();
        assertThat(backUp(false, damaged, copy("e565b5a", "whole"))).hasSize(21);
        assertThat(notes).anyMatch(note -> note.contains("is damaged"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"log_1-", "log_inprogress", "checkpoint", "ledger", "stamp"})
    void noticesAFileThatIsDamagedOrGone(String name) throws IOException {
        Path data = copy("e565b5a", "data");
        flipAByte(file(data, name), 20);
        assertThatThrownBy(() -> backUp(false, data)).isInstanceOf(BadInputException.class);

        Files.delete(file(data, name));
        assertThatThrownBy(() -> backUp(false, data)).isInstanceOf(BadInputException.class);
    }

    @Test
    void refusesFoldersOfTwoClustersOrInUse() throws IOException {
        Path one = copy("e565b5a", "one");
        Path other = copy("49c645b", "other");

        assertThatThrownBy(() -> backUp(false, one, other)).hasMessageContaining("different clusters");
        try (var _ = DataLock.forServer(one)) {
            assertThatThrownBy(() -> backUp(false, one)).hasMessageContaining("in use");
        }
    }
}
