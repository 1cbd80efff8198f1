package io.tailwatch.consensus.disk;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.proof.Doubt;
import io.tailwatch.consensus.proof.UnprovenRestart;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.transport.links.Founding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one file that says whose disk this is and how far it has got. It is rewritten twice a second with a higher
 * counter, which other servers remember, so that an older copy of it gives itself away.
 */
public final class DiskRecord {
    /** A replica that is behind this term or committed index has lost something. */
    public record Mark(Doubt doubt, long term, long committed) {
        public static final Mark LOST = new Mark(Doubt.LOST, 0, 0);
        public static final Mark FOUNDED = new Mark(Doubt.NONE, 0, 0);

        public TermIndex entry() {
            return TermIndex.valueOf(term, committed);
        }
    }

    /**
     * @param version releases up to 0.5.0 wrote none
     * @param birth the identity of the file that this was written to; a copy has another
     * @param founding the founders' disks, or null if this disk has never seen the cluster founded
     * @param foundingId see {@link Founding}; releases up to 0.3.0 wrote none
     * @param seen the highest counter that such a release heard from each other server, which stands for every group
     * @param seenIn the same by server, and by each group that it then had a replica of
     * @param restarts by group; the first release wrote none
     * @param brokenAtMillis see {@link Groups#brokenAtMillis}
     * @param bareVotes the groups whose {@link VoteFile} may be from before it had a checksum. Without a version, all are
     */
    private record Page(
            int version,
            String cluster,
            int server,
            long disk,
            String birth,
            @Nullable Map<Integer, Long> founding,
            @Nullable String foundingId,
            long counter,
            Map<Integer, Long> seen,
            @Nullable Map<Integer, Map<Integer, Long>> seenIn,
            Map<Integer, Mark> marks,
            @Nullable Map<Integer, List<UnprovenRestart>> restarts,
            long brokenAtMillis,
            @Nullable Set<Integer> bareVotes) {
        /** A disk whose ledger was lost has an empty founding, and takes the id from the others. */
        @Nullable
        String knownFoundingId() {
            return foundingId == null && founding != null && !founding.isEmpty() ? UNNAMED_FOUNDING : foundingId;
        }
    }

    /** The id of a founding from before they had any. */
    public static final String UNNAMED_FOUNDING = "0";

    static final String FILE = "ledger";
    private static final Logger LOG = LoggerFactory.getLogger(DiskRecord.class);

    private static final int VERSION = 1;
    private static final int RESTARTS_KEPT = 32;

    private final Path file;
    private final String cluster;
    private final int server;
    private final long disk;
    private final boolean unversioned;
    private volatile boolean copied;
    private final Map<Integer, Long> seen = new ConcurrentHashMap<>();
    private final Map<Integer, Mark> marks = new ConcurrentHashMap<>();
    private volatile Map<Integer, Mark> savedMarks = Map.of();
    private volatile @Nullable Map<Integer, Long> founding;
    private volatile @Nullable String foundingId;
    private volatile long counter;
    private volatile OptionalLong savingSinceNanos = OptionalLong.empty();
    private final Map<Integer, Map<Integer, Long>> seenIn = new ConcurrentHashMap<>();
    private final AtomicLong brokenAtMillis = new AtomicLong();
    private final Map<Integer, List<UnprovenRestart>> restarts = new ConcurrentHashMap<>();
    private final Set<Integer> bareVotes = ConcurrentHashMap.newKeySet();
    private volatile Runnable onUrgent = () -> {};

    public DiskRecord(Path folder, String cluster, int server) throws IOException {
        this.file = folder.resolve(FILE);
        this.cluster = cluster;
        this.server = server;
        DurableFiles.createFolder(folder);
        DurableFiles.sync(folder);
        Page page = read(file);
        unversioned = page != null && page.version() == 0;
        copied = page != null && !page.birth().equals(birth(file));
        if (page == null) {
            disk = new SecureRandom().nextLong();
            if (Files.exists(file) || !ReplicaFolder.allIn(folder).isEmpty()) {
                LOG.warn("{} is missing or damaged, so nothing on this disk is trusted until it has caught up", file);
                founding = Map.of();
            }
        } else {
            if (!page.cluster().equals(cluster) || page.server() != server) {
                throw new BadInputException("%s belongs to server %d of cluster %s, not to server %d of cluster %s"
                        .formatted(folder, page.server(), page.cluster(), server, cluster));
            }
            disk = copied ? new SecureRandom().nextLong() : page.disk();
            founding = page.founding();
            foundingId = page.knownFoundingId();
            brokenAtMillis.set(page.brokenAtMillis());
            counter = page.counter();
            seen.putAll(page.seen());
            marks.putAll(page.marks());
            bareVotes.addAll(Objects.requireNonNullElse(page.bareVotes(), marks.keySet()));
            Objects.requireNonNullElse(page.seenIn(), Map.<Integer, Map<Integer, Long>>of())
                    .forEach((other, counters) -> seenIn.put(other, new ConcurrentHashMap<>(counters)));
            restarts.putAll(Objects.requireNonNullElse(page.restarts(), Map.of()));
            if (copied) {
                LOG.warn("{} is a copy, so its replicas wait until other servers vouch for them", folder);
                marks.keySet().forEach(group -> doubt(group, Doubt.UNPROVEN));
            }
        }
        if (founding == null) {
            // Others may found the cluster on this disk's id as soon as they hear it.
            save();
        }
    }

    public static @Nullable String foundingIdIn(Path folder) throws IOException {
        Page page = read(folder.resolve(FILE));
        return page == null ? null : page.knownFoundingId();
    }

    /** The index through which that folder's replica is known to hold only committed entries, or 0. */
    static long committedIn(Path folder, int group) throws IOException {
        Page page = read(folder.resolve(FILE));
        Mark mark = page == null ? Mark.LOST : page.marks().getOrDefault(group, Mark.LOST);
        // A lost replica's log may be from another time than its mark.
        return mark.doubt() == Doubt.LOST ? 0 : mark.committed();
    }

    /** Whether the last release to run here was 0.5.0 or older. */
    public boolean wasUnversioned() {
        return unversioned;
    }

    /** It is one, and is saved as one, until a replica here has been vouched for. */
    public boolean isCopy() {
        return copied;
    }

    @Nullable
    public String foundingId() {
        return foundingId;
    }

    public void setFoundingId(@Nullable String foundingId) {
        this.foundingId = foundingId;
    }

    public long disk() {
        return disk;
    }

    @Nullable
    public Map<Integer, Long> founding() {
        return founding;
    }

    public void setFounding(Map<Integer, Long> founding) {
        this.founding = founding;
    }

    public long counter() {
        return counter;
    }

    public long seen(int other, int group) {
        return Math.max(
                seen.getOrDefault(other, 0L),
                seenIn.getOrDefault(other, Map.of()).getOrDefault(group, 0L));
    }

    public void saw(int other, int group, long itsCounter) {
        seenIn.computeIfAbsent(other, _ -> new ConcurrentHashMap<>()).merge(group, itsCounter, Math::max);
    }

    public Mark mark(int group) {
        return marks.getOrDefault(group, Mark.LOST);
    }

    /** Whether that replica is in no doubt, and would be in none after a crash. Never waits. */
    public boolean outlastsACrash(int group) {
        return mark(group).doubt() == Doubt.NONE
                && savedMarks.getOrDefault(group, Mark.LOST).doubt() == Doubt.NONE;
    }

    /** Every group that this disk has a mark for, or has seen on another. */
    public Set<Integer> groups() {
        return Stream.concat(Stream.of(marks), seenIn.values().stream())
                .flatMap(byGroup -> byGroup.keySet().stream())
                .collect(Collectors.toSet());
    }

    public void forgetGroups(Predicate<Integer> gone) {
        Stream.concat(Stream.of(marks, restarts), seenIn.values().stream())
                .forEach(byGroup -> byGroup.keySet().removeIf(gone));
        bareVotes.removeIf(gone);
    }

    /** Gives an earlier release's vote its checksum, once. From then on a vote without one is damaged. */
    public void convertVote(int group, Path vote) throws IOException {
        if (bareVotes.contains(group)) {
            VoteFile.addChecksum(vote);
            bareVotes.remove(group);
            save();
        }
    }

    public void setMark(int group, Mark mark) {
        if (mark.doubt() == Doubt.NONE) {
            copied = false;
        }
        Mark before = marks.put(group, mark);
        if (mark.doubt() == Doubt.NONE && before != null && before.doubt() != Doubt.NONE) {
            onUrgent.run();
        }
    }

    public long brokenAtMillis() {
        return brokenAtMillis.get();
    }

    public void noteBreak(long millis) {
        brokenAtMillis.accumulateAndGet(millis, Math::max);
    }

    public List<UnprovenRestart> restarts(int group) {
        return restarts.getOrDefault(group, List.of());
    }

    public void noteRestart(int group, UnprovenRestart restart) {
        List<UnprovenRestart> all = Stream.concat(restarts(group).stream(), Stream.of(restart))
                .distinct()
                .toList();
        restarts.put(group, all.subList(Math.max(0, all.size() - RESTARTS_KEPT), all.size()));
        onUrgent.run();
    }

    public long lastRestartMillis() {
        return restarts.values().stream()
                .flatMap(List::stream)
                .mapToLong(restart -> UnprovenRestart.millisOf(restart.term()))
                .max()
                .orElse(0);
    }

    public void forgetRestarts(int group) {
        restarts.remove(group);
    }

    /** Is told of changes that should not wait for the next turn to be saved. */
    public void onUrgent(Runnable saveSoon) {
        onUrgent = saveSoon;
    }

    public void doubt(int group, Doubt doubt) {
        marks.computeIfPresent(group, (_, mark) -> new Mark(mark.doubt().worse(doubt), mark.term(), mark.committed()));
    }

    public synchronized void save() throws IOException {
        saveAt(counter);
    }

    /** Saves with a new counter, which {@link #counter()} shows only once it is on disk. */
    public synchronized void saveAt(long newCounter) throws IOException {
        savingSinceNanos = OptionalLong.of(System.nanoTime());
        try {
            write(newCounter);
        } finally {
            savingSinceNanos = OptionalLong.empty();
        }
    }

    /** How long each of the two syncs of the save under way has taken. This tries the disk even on a server with no replica. */
    public long syncWaitMillis() {
        long now = System.nanoTime();
        return TimeUnit.NANOSECONDS.toMillis(Math.max(0, now - savingSinceNanos.orElse(now))) / 2;
    }

    private void write(long newCounter) throws IOException {
        Map<Integer, Mark> written = Map.copyOf(marks);
        Path temporary = DurableFiles.draft(file);
        Files.deleteIfExists(temporary);
        Files.createFile(temporary);
        var born = Files.readAttributes(temporary, BasicFileAttributes.class).creationTime();
        Page page = new Page(
                VERSION,
                cluster,
                server,
                disk,
                copied ? "" : birth(temporary),
                founding,
                founding == null ? null : foundingId,
                newCounter,
                seen,
                seenIn,
                written,
                restarts,
                brokenAtMillis.get(),
                bareVotes);
        Files.write(temporary, DurableFiles.seal(Json.write(page)));
        // A file system without creation times reports the modification time instead.
        Files.setLastModifiedTime(temporary, born);
        DurableFiles.publish(temporary, file);
        savedMarks = written;
        counter = newCounter;
    }

    /** Any other failure may pass, and is no reason to give up what the ledger says. */
    private static @Nullable Page read(Path file) throws IOException {
        try {
            Page page = Json.read(DurableFiles.read(file), Page.class);
            if (page.version() > VERSION) {
                throw new BadInputException(
                        "%s has version %d, and this release reads up to %d".formatted(file, page.version(), VERSION));
            }
            return page;
        } catch (NoSuchFileException | DurableFiles.DamagedException lost) {
            return null;
        }
    }

    private static String birth(Path path) throws IOException {
        var born = Files.readAttributes(path, BasicFileAttributes.class).creationTime();
        return Files.getAttribute(path, "unix:ino") + "@" + born.toMillis();
    }
}
