package io.tailwatch.tools;

import com.fasterxml.jackson.core.JacksonException;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Hosts;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The folder that describes a cluster: its configuration, the servers added and retired since, and any keys. */
public record ClusterFolder(Path path) {
    /**
     * What has changed since the founding, as the Helm chart's values. It is always whole, so no upgrade depends on an earlier one.
     *
     * @param added the text of each added server's file
     * @param zones by id, from the latest {@code set-zones}. No other file has them
     */
    private record Changes(Map<String, String> added, List<Integer> retired, Map<Integer, String> zones) {}

    public Path configFile() {
        return path.resolve("config.json");
    }

    public Path caCert() {
        return path.resolve("ca.pem");
    }

    public Path tokensFile() {
        return path.resolve("tokens.json");
    }

    public Path chartValuesFile() {
        return path.resolve("chart-values.json");
    }

    /** Where a server on this machine keeps its data. */
    public Path dataOf(Member member) {
        return path.resolve("server-" + member.id());
    }

    private Path memberFile(int id) {
        return path.resolve("server-" + id + ".json");
    }

    private Path retiredMark(int id) {
        return path.resolve("server-" + id + ".retired");
    }

    public boolean exists() {
        return Files.exists(configFile());
    }

    public boolean usesTls() {
        return Files.exists(caCert());
    }

    /** The configuration of a new cluster. A successor also gets the files that it needs from its predecessor. */
    public ClusterConfig prepare(ClusterSettings settings, List<Member> members, @Nullable Predecessor predecessor)
            throws IOException {
        if (predecessor == null) {
            return settings.newConfig(members);
        }
        ClusterConfig config = predecessor.successor(settings, members);
        predecessor.prepare(this, config);
        return config;
    }

    public void create(ClusterConfig config) throws IOException {
        DurableFiles.createFolder(path);
        writeJson(chartValuesFile(), new Changes(Map.of(), List.of(), Map.of()));
        writeJson(configFile(), config);
    }

    public ClusterConfig config() throws IOException {
        if (!exists()) {
            throw new BadInputException(path + " holds no cluster: it has no config.json");
        }
        ClusterConfig config = readJson(configFile(), ClusterConfig.class);
        if (!config.hasKnownFormat()) {
            throw new BadInputException("%s has format %d, but this release reads 1 to %d"
                    .formatted(configFile(), config.format(), ClusterConfig.NEWEST_FORMAT));
        }
        return config;
    }

    /** Founders and added servers, retired or not. Their ids run from 0 without a gap. */
    public List<Member> everyMember() throws IOException {
        List<Member> members = new ArrayList<>(config().members());
        while (Files.exists(memberFile(members.size()))) {
            members.add(readJson(memberFile(members.size()), Member.class));
        }
        return members;
    }

    public List<Member> members() throws IOException {
        return everyMember().stream()
                .filter(member -> !Files.exists(retiredMark(member.id())))
                .toList();
    }

    public void add(Member member) throws IOException {
        writeJson(memberFile(member.id()), member);
        writeChartValues(Map.of());
    }

    public void retire(int id) throws IOException {
        DurableFiles.replace(retiredMark(id), new byte[0]);
        writeChartValues(Map.of());
    }

    public void setZones(Map<Integer, String> zones) throws IOException {
        writeChartValues(zones);
    }

    /** Commands that run at once take turns, so that the last to write has seen the others' files. */
    private void writeChartValues(Map<Integer, String> newZones) throws IOException {
        synchronized (ClusterFolder.class) {
            try (FileChannel turn = FileChannel.open(
                            path.resolve("chart-values.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    var _ = turn.lock()) {
                writeJson(chartValuesFile(), changes(newZones));
            }
        }
    }

    private Changes changes(Map<Integer, String> newZones) throws IOException {
        var changes = new Changes(new TreeMap<>(), new ArrayList<>(), new TreeMap<>());
        if (Files.exists(chartValuesFile())) {
            changes.zones.putAll(readJson(chartValuesFile(), Changes.class).zones);
        }
        changes.zones.putAll(newZones);
        for (Member member : everyMember()) {
            if (Files.exists(memberFile(member.id()))) {
                changes.added.put("server-" + member.id(), Files.readString(memberFile(member.id())));
            }
            if (Files.exists(retiredMark(member.id()))) {
                changes.retired.add(member.id());
            }
        }
        return changes;
    }

    /** For a server that the folder has wrongly marked as retired. */
    public void reinstate(int id) throws IOException {
        if (Files.deleteIfExists(retiredMark(id))) {
            DurableFiles.sync(path);
            writeChartValues(Map.of());
        }
    }

    public URI url(Member member) {
        if (!Hosts.isValid(member.host())) {
            throw new BadInputException("'" + member.host() + "' is not a host name or address");
        }
        return URI.create(member.url(usesTls()));
    }

    public List<URI> urls() throws IOException {
        return members().stream().map(this::url).toList();
    }

    private static <T> T readJson(Path file, Class<T> type) throws IOException {
        try {
            return Json.MAPPER.readValue(file.toFile(), type);
        } catch (JacksonException e) {
            throw new BadInputException(file + " is damaged: " + e.getOriginalMessage(), e);
        }
    }

    /** A reader sees the whole file or none, even after a power cut. */
    static void writeJson(Path file, Object value) throws IOException {
        DurableFiles.replace(file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(value));
    }
}
