package io.tailwatch.control;

import io.tailwatch.log.lease.Tenure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The queries as of one version. Taking it copies nothing. Immutable. */
public final class QuerySnapshot {
    private static final int LINES_IN_A_PIECE = 2000;
    private static final int BYTES_IN_A_PIECE = 1 << 20;

    private final ControlState state;

    QuerySnapshot(ControlState state) {
        this.state = state;
    }

    public static QuerySnapshot of(ControlView view) {
        return new QuerySnapshot(view.state());
    }

    /** A cluster that follows has queries from beyond its own version. */
    public long version() {
        return Math.max(state.version(), state.copied().begun());
    }

    public long ownVersion() {
        return state.version();
    }

    public long fixedThrough() {
        return state.clusterState().fixedThrough();
    }

    public Tenure tenure() {
        return state.clusterState().tenure();
    }

    /** The predecessor's version through which every change has been copied here, if a copy was ever completed. */
    public OptionalLong copiedThrough() {
        long whole = state.copied().whole();
        return whole < 0 ? OptionalLong.empty() : OptionalLong.of(whole);
    }

    /**
     * The {@link QueryFile} in pieces of a few hundred kilobytes, each of which is made when it is asked for.
     *
     * @param since for only the ids that were changed after this version; it is whole if they are not all known
     */
    public Iterator<byte[]> file(QueryFile.Source source, long nowMillis, OptionalLong since) {
        boolean hasRows = state.rows().areKept();
        long forgotten = state.changes().forgotten();
        boolean partial = since.isPresent() && since.getAsLong() >= forgotten && since.getAsLong() <= version();
        return new Pieces(new QueryFile.Header(
                hasRows ? QueryFile.FORMAT : QueryFile.FORMAT_WITHOUT_ROWS,
                source.cluster(),
                source.lineage(),
                nowMillis,
                version(),
                state.lead(),
                fixedThrough(),
                forgotten,
                state.queries().forgottenThrough(),
                partial ? since.getAsLong() : null,
                tenure(),
                source.graph(),
                present(source.settings()),
                hasRows ? state.rows().restored() : null));
    }

    /** A successor is to have the shards and replicas that this cluster has now. */
    private QueryFile.Settings present(QueryFile.Settings founding) {
        ClusterState cluster = state.clusterState();
        QueryFile.Settings resharded = founding.withShards(
                cluster.generations().layouts(founding.shards()).lasting().count());
        return Optional.ofNullable(cluster.membership().replicas())
                .map(resharded::withReplicas)
                .orElse(resharded);
    }

    private final class Pieces implements Iterator<byte[]> {
        private final QueryFile.Header header;
        private final ByteArrayOutputStream piece = new ByteArrayOutputStream();
        private @Nullable QueryFileWriter writer;
        /** In order of key. */
        private List<RecentChanges.Change> changes = List.of();

        private Iterator<FeedRow> feeds = Collections.emptyIterator();

        private long lastId = -1;
        private boolean livesDone;
        /** The next change whose id's lives, or which itself, is to be written. */
        private int at;

        private boolean done;

        Pieces(QueryFile.Header header) {
            this.header = header;
        }

        @Override
        public boolean hasNext() {
            return !done;
        }

        @Override
        public byte[] next() {
            if (done) {
                throw new NoSuchElementException();
            }
            try {
                if (writer == null) {
                    writer = new QueryFileWriter(piece, header);
                    long since = Objects.requireNonNullElse(header.since(), -1L);
                    changes = state.changes().after(since);
                    feeds = header.hasRows()
                            ? state.rows().feeds().changedAfter(since).iterator()
                            : feeds;
                }
                for (int i = 0; i < LINES_IN_A_PIECE && piece.size() < BYTES_IN_A_PIECE && !done; i++) {
                    writeNext(writer);
                }
                writer.flush();
            } catch (IOException inMemory) {
                throw new UncheckedIOException(inMemory);
            }
            byte[] bytes = piece.toByteArray();
            piece.reset();
            return bytes;
        }

        private void writeNext(QueryFileWriter out) throws IOException {
            if (!livesDone) {
                OptionalLong id = nextId();
                livesDone = id.isEmpty();
                at = livesDone ? 0 : at;
                lastId = id.orElse(lastId);
                if (!livesDone) {
                    QueryFile.OfId known = state.known(lastId);
                    out.write(header.hasRows() ? known : new QueryFile.OfId(lastId, known.lives(), List.of()));
                }
            } else if (feeds.hasNext()) {
                out.write(feeds.next());
            } else if (at < changes.size()) {
                out.write(changes.get(at++));
            } else {
                out.finish();
                done = true;
            }
        }

        private OptionalLong nextId() {
            if (header.since() == null) {
                return header.hasRows()
                        ? state.idAfter(lastId)
                        : state.queries().idAfter(lastId);
            }
            return at < changes.size() ? OptionalLong.of(changes.get(at++).key()) : OptionalLong.empty();
        }
    }
}
