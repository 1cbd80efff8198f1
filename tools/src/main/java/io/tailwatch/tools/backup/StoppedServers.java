package io.tailwatch.tools.backup;

import io.tailwatch.consensus.disk.DataLock;
import io.tailwatch.consensus.disk.DataStamp;
import io.tailwatch.consensus.disk.StoppedControlLog;
import io.tailwatch.control.QueriesTooLargeError;
import io.tailwatch.control.QueryFile;
import io.tailwatch.control.QueryFileReader;
import io.tailwatch.control.QuerySnapshot;
import io.tailwatch.control.StoppedControl;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.ClusterFolder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads the queries from the newest control log among stopped servers' folders, and changes nothing in them. */
public final class StoppedServers {
    private record Found(Path data, StoppedControlLog log, StoppedControlLog.Extent extent) {}

    /** As in an election. The log that ends latest has every committed entry that any of them has. */
    private static final Comparator<Found> NEWEST = Comparator.<Found>comparingLong(
                    found -> found.extent().end().term())
            .thenComparingLong(found -> found.extent().end().index())
            .thenComparing(found -> found.extent().damage() == null);

    private final boolean despiteDamage;
    private final Consumer<String> notes;

    /** Despite damage it takes what comes before that, if no whole log is as new. */
    public StoppedServers(boolean despiteDamage, Consumer<String> notes) {
        this.despiteDamage = despiteDamage;
        this.notes = notes;
    }

    /** Each path is a server's data folder, or a local cluster's folder. */
    public QueryFileReader read(List<Path> named) throws IOException {
        List<Path> folders = new ArrayList<>();
        for (Path path : named) {
            for (Path data : serversIn(path)) {
                if (!folders.contains(data.toRealPath())) {
                    folders.add(data.toRealPath());
                }
            }
        }
        List<DataLock> locks = new ArrayList<>();
        try {
            folders.forEach(data -> locks.add(DataLock.forReading(data)));
            return replay(newestOf(folders));
        } catch (QueriesTooLargeError e) {
            throw new BadInputException(String.valueOf(e.getMessage()));
        } finally {
            for (DataLock lock : locks) {
                lock.close();
            }
        }
    }

    private static List<Path> serversIn(Path path) throws IOException {
        if (!Files.isDirectory(path)) {
            throw new BadInputException(path + " is not a folder");
        }
        try (Stream<Path> inside = Files.list(path)) {
            List<Path> servers = Stream.concat(
                            Stream.of(path),
                            inside.filter(entry ->
                                            String.valueOf(entry.getFileName()).matches("server-\\d+"))
                                    .sorted())
                    .filter(data -> !Files.notExists(data.resolve("raft")))
                    .toList();
            if (servers.isEmpty()) {
                throw new BadInputException(
                        path + " is neither a server's data folder nor a local cluster's: it has no raft folder");
            }
            return servers;
        }
    }

    private Found newestOf(List<Path> folders) {
        List<Found> logs = new ArrayList<>();
        List<String> unreadable = new ArrayList<>();
        for (Path data : folders) {
            try {
                Optional<StoppedControlLog> log = StoppedControlLog.in(data);
                if (log.isPresent()) {
                    logs.add(new Found(data, log.get(), log.get().check()));
                }
            } catch (IOException e) {
                unreadable.add("the control log in %s cannot be read: %s".formatted(data, e));
            }
        }
        Found newest = logs.stream()
                .max(NEWEST)
                .orElseThrow(() -> new BadInputException(
                        unreadable.isEmpty()
                                ? "no replica of the control log is in %s. Only the control voters have one, so name other servers' folders"
                                        .formatted(folders.size() == 1 ? folders.getFirst() : folders)
                                : String.join("; ", unreadable)));
        requireOne("clusters", logs, found -> Optional.of(found.log().cluster()));
        requireOne("foundings of one cluster", logs, found -> found.log().founding());
        if (newest.extent().damage() != null && !despiteDamage) {
            throw new BadInputException(newest.extent().damage()
                    + ". Name other servers' folders too, or add --despite-damage to take the changes before that");
        }
        logs.forEach(found -> Optional.ofNullable(found.extent().damage()).ifPresent(unreadable::add));
        unreadable.forEach(why -> notes.accept("Warning: " + why + ". It may have had newer changes."));
        notes.accept(
                logs.size() == 1
                        ? "Reading the control log in %s. Another voter's may be newer.".formatted(newest.data())
                        : "Reading the newest of %d control logs, in %s.".formatted(logs.size(), newest.data()));
        return newest;
    }

    private static void requireOne(String what, List<Found> logs, Function<Found, Optional<String>> name) {
        List<Found> named =
                logs.stream().filter(found -> name.apply(found).isPresent()).toList();
        for (Found other : named) {
            if (!name.apply(other).equals(name.apply(named.getFirst()))) {
                throw new BadInputException("%s and %s are of different %s: name only the folders of one"
                        .formatted(named.getFirst().data(), other.data(), what));
            }
        }
    }

    private QueryFileReader replay(Found found) throws IOException {
        StoppedControl control = StoppedControl.replay(found.log());
        if (control.isBlank()) {
            throw new BadInputException(found.data() + " has never had a tick or a query, as in a restore or a standby"
                    + " that was given none: use other folders, or an earlier backup");
        }
        QuerySnapshot queries = control.queries()
                .orElseThrow(() -> new BadInputException(found.data()
                        + " is of a restore or a standby, and has no whole copy of the queries: name each other server's"
                        + " folder alone, or use an earlier backup"));
        if (queries.tenure().role() != Tenure.Role.OWNING) {
            notes.accept("Warning: another cluster owned the queries, and may have had newer changes.");
        } else if (queries.tenure().mayBeReplaced()) {
            notes.accept("Warning: if this cluster's standby was forced, it may have had newer changes.");
        }
        DataStamp stamp = found.log().stamp();
        var source = new QueryFile.Source(found.log().cluster(), control.lineage(), stamp.graph(), settingsOf(found));
        // A copy of the folder has newer files than the log.
        long takenAtMillis = stamp.schedule().manual() || queries.fixedThrough() < 0
                ? found.extent().writtenMillis()
                : queries.fixedThrough() * stamp.schedule().tickMillis();
        return new QueryFileReader(
                joined(queries.file(source, takenAtMillis, OptionalLong.empty())),
                found.data().toString());
    }

    /** A server's own folder lacks the partition, and until its first checkpoint the founding replicas. Neither changes a result. */
    private static QueryFile.Settings settingsOf(Found found) throws IOException {
        DataStamp stamp = found.log().stamp();
        var above = new ClusterFolder(found.data().resolve(".."));
        return above.exists() && above.config().clusterId().equals(found.log().cluster())
                ? QueryFile.Settings.of(above.config())
                : QueryFile.Settings.of(stamp.shards(), stamp.window(), stamp.schedule(), "cost");
    }

    @SuppressWarnings("JdkObsolete")
    private static InputStream joined(Iterator<byte[]> pieces) {
        return new SequenceInputStream(new Enumeration<InputStream>() {
            @Override
            public boolean hasMoreElements() {
                return pieces.hasNext();
            }

            @Override
            public InputStream nextElement() {
                return new ByteArrayInputStream(pieces.next());
            }
        });
    }
}
