package io.tailwatch.tools.archive;

import io.tailwatch.model.wire.LogDescription;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A given address stands for its cluster, whatever servers that has come to have. A standby has no history to keep them in. */
final class Whereabouts {
    private static final int FORMAT = 1;

    record Place(String cluster, URI given, List<URI> learnt) {}

    record Stored(int format, List<Place> places) {}

    private final Path file;
    private final Predicate<URI> isGiven;
    private final List<Place> places = new ArrayList<>();

    Whereabouts(Archive archive, Predicate<URI> isGiven, Report report) throws IOException {
        this.isGiven = isGiven;
        file = archive.path().resolve("addresses.json");
        if (Files.exists(file)) {
            CheckedJson.read(file, FORMAT, Stored.class)
                    .ifPresentOrElse(
                            stored -> places.addAll(stored.places()),
                            () -> report.say(file + " is damaged. Check that the given addresses reach each cluster"));
        }
    }

    Stream<List<URI>> addresses() {
        return places.stream().filter(place -> isGiven.test(place.given())).map(Place::learnt);
    }

    void note(List<Lookout.Sighting> sightings) throws IOException {
        List<String> standbys = sightings.stream()
                .map(Lookout.Sighting::log)
                .filter(log -> log.tenure().firstTick() == null)
                .map(LogDescription::cluster)
                .toList();
        for (Lookout.Sighting seen : sightings) {
            note(seen, standbys);
        }
    }

    /** @param standbys those that have just answered, and so stay though their given address leads to another cluster */
    private void note(Lookout.Sighting seen, List<String> standbys) throws IOException {
        String cluster = seen.log().cluster();
        List<URI> learnt =
                seen.log().servers().stream().filter(isGiven.negate()).toList();
        Optional<Place> now = givenAddressOf(seen).map(given -> new Place(cluster, given, learnt));
        if (!learnt.isEmpty() && now.isPresent() && !places.contains(now.get())) {
            places.removeIf(old -> old.cluster().equals(cluster)
                    || (old.given().equals(now.get().given()) && !standbys.contains(old.cluster())));
            places.add(now.get());
            CheckedJson.write(file, FORMAT, new Stored(FORMAT, places));
        }
    }

    private Optional<URI> givenAddressOf(Lookout.Sighting seen) {
        Stream<URI> earlier = places.stream()
                .filter(place -> place.cluster().equals(seen.log().cluster()))
                .map(Place::given);
        return Stream.concat(earlier, Stream.concat(Stream.of(seen.server()), seen.log().servers().stream()))
                .filter(isGiven)
                .findFirst();
    }
}
