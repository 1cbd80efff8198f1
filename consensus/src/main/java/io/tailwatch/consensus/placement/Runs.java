package io.tailwatch.consensus.placement;

import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.consensus.Run;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.Liveness;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** What each process announces so that the control leader can tell when to name a new generation, and on whom. */
public final class Runs {
    /**
     * @param able it could begin a group
     * @param replaying the groups without a leader whose logs it is reading
     */
    private record Word(long id, boolean able, List<Integer> replaying) {}

    private static final String SUBJECT = "run";

    private final Liveness liveness;
    private final Run own;

    public Runs(int self, Liveness liveness) {
        this(new Run(self, new SecureRandom().nextLong()), liveness);
    }

    public Runs(Run own, Liveness liveness) {
        this.own = own;
        this.liveness = liveness;
    }

    public Run own() {
        return own;
    }

    public void announce(boolean able, List<Integer> replaying) {
        liveness.announce(SUBJECT, Json.write(new Word(own.id(), able, replaying)));
    }

    /** See {@link HostedGroups#runOf}. */
    public OptionalLong idOf(int server) {
        return wordOf(server).filter(Word::able).stream().mapToLong(Word::id).findAny();
    }

    public boolean anyReplays(int group) {
        return liveness.members().stream()
                .flatMap(member -> wordOf(member.id()).stream())
                .anyMatch(word -> word.replaying().contains(group));
    }

    private Optional<Word> wordOf(int server) {
        return liveness.announced(server, SUBJECT)
                .filter(_ -> liveness.isUp(server))
                .map(bytes -> Json.read(bytes, Word.class));
    }
}
