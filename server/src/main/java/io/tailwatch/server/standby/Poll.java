package io.tailwatch.server.standby;

import io.tailwatch.server.standby.Reach.Reply;
import io.tailwatch.transport.Liveness;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** What the servers that are up say of one other cluster, at one moment. */
record Poll(List<Integer> up, Map<Integer, Reach> words) {
    /** Only of the calls that were begun after that time. */
    static Poll since(long millis, String cluster, Liveness liveness) {
        List<Integer> up = Reach.serversUp(liveness);
        Map<Integer, Reach> words = new TreeMap<>();
        for (int server : up) {
            Reach.of(liveness, server, cluster)
                    .filter(word -> word.askedMillis() > millis)
                    .ifPresent(word -> words.put(server, word));
        }
        return new Poll(up, words);
    }

    /** One answer is enough, but silence takes the word of all. */
    boolean isDecided() {
        return !answered().isEmpty() || (!up.isEmpty() && awaited().isEmpty());
    }

    List<Integer> awaited() {
        return up.stream().filter(server -> !words.containsKey(server)).toList();
    }

    List<Integer> answered() {
        return whose(word -> word.reply().isAnswer());
    }

    List<Integer> saying(Reply reply) {
        return whose(word -> word.reply() == reply);
    }

    List<Integer> withoutRoute() {
        return whose(word -> words.values().stream().anyMatch(word::failsBeside));
    }

    private List<Integer> whose(Predicate<Reach> test) {
        return words.entrySet().stream()
                .filter(word -> test.test(word.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
