package io.tailwatch.tools.archive;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.LogReader;
import io.tailwatch.model.wire.LogDescription;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Finds out which clusters answer at some addresses. Any may come to lead to a successor. */
final class ClusterDiscovery implements AutoCloseable {
    /** @param found good until the next look */
    record Sighting(Way way, URI server, Contact.Found found) {
        LogDescription log() {
            return found.log();
        }

        /** The server that has answered, and then the rest of its way. */
        Way wayThere() {
            return way.to(Stream.concat(Stream.of(server), way.servers().stream())
                    .distinct()
                    .toList());
        }
    }

    /** @param failures of the servers that answered in no way. One shuts the archive out only if it does so in every way */
    record Round(List<Sighting> sightings, Map<URI, ClientException> failures) {}

    private record Question(Way way, URI server, LogReader reader) implements Callable<Sighting> {
        @Override
        public Sighting call() throws InterruptedException {
            return new Sighting(way, server, new Contact.Found(reader, reader.describe(server)));
        }
    }

    private static final Set<Integer> SHUT_OUT = Set.of(401, 403, 495);

    private final ExecutorService threads;
    private final Map<Way, LogReader> readers = new HashMap<>();
    private List<Sighting> last = List.of();

    ClusterDiscovery(ExecutorService threads) {
        this.threads = threads;
    }

    /** Whether a token or certificate is not accepted. */
    static boolean shutsOut(ClientException failure) {
        return SHUT_OUT.contains(failure.status());
    }

    /** A server that answered last time speaks for the others of its cluster, for as long as it goes on answering. */
    Round look(List<Way> ways) throws InterruptedException {
        readers.entrySet().removeIf(reader -> {
            if (!ways.contains(reader.getKey())) {
                reader.getValue().close();
            }
            return !ways.contains(reader.getKey());
        });
        Round round = new Round(new ArrayList<>(), new LinkedHashMap<>());
        List<Question> speakers = last.stream()
                .filter(seen -> ways.contains(seen.way()))
                .map(seen -> question(seen.way(), seen.server()))
                .toList();
        ask(speakers.stream(), round);
        Set<URI> covered = new HashSet<>();
        round.sightings().forEach(seen -> covered.addAll(seen.found().log().servers()));
        ask(
                ways.stream()
                        .flatMap(way -> serversOf(way)
                                .filter(server -> !covered.contains(server))
                                .map(server -> question(way, server)))
                        .filter(question -> !speakers.contains(question)),
                round);
        round.sightings().forEach(seen -> round.failures().remove(seen.server()));
        Set<String> clusters = new HashSet<>();
        round.sightings()
                .removeIf(seen -> !clusters.add(
                        seen.found().log().cluster() + " " + seen.found().log().history()));
        last = Stream.concat(
                        round.sightings().stream(),
                        last.stream().filter(seen -> round.sightings().isEmpty()))
                .toList();
        return round;
    }

    /** With those that a cluster has gained since its addresses were given. */
    private Stream<URI> serversOf(Way way) {
        Stream<URI> told = last.stream()
                .filter(seen -> seen.way().equals(way))
                .flatMap(seen -> LogReader.verifiable(way.options(), seen.log().servers()).stream());
        return Stream.concat(way.servers().stream(), told).distinct();
    }

    private Question question(Way way, URI server) {
        return new Question(way, server, readers.computeIfAbsent(way, Way::newReader));
    }

    private void ask(Stream<Question> questions, Round round) throws InterruptedException {
        List<Question> asked = questions.toList();
        List<Future<Sighting>> answers = threads.invokeAll(asked);
        for (int i = 0; i < asked.size(); i++) {
            Future<Sighting> answer = answers.get(i);
            if (answer.state() == Future.State.SUCCESS) {
                round.sightings().add(answer.resultNow());
            } else if (answer.exceptionNow() instanceof ClientException failure) {
                round.failures().merge(asked.get(i).server(), failure, (one, other) -> shutsOut(one) ? other : one);
            } else {
                throw new IllegalStateException(answer.exceptionNow());
            }
        }
    }

    @Override
    public void close() {
        readers.values().forEach(LogReader::close);
    }
}
