package io.tailwatch.gateway.http.request;

import io.tailwatch.gateway.streams.Subject;
import io.vertx.core.http.HttpServerRequest;
import java.util.List;
import java.util.Optional;

/**
 * Where a subscriber resumes.
 *
 * @param wasRead false for the id that opens a stream before its query's first tick. That tick may be the last of an
 *     earlier query with the same id, whose subscribers must not pass on, so a leading zero tells the two apart.
 */
public record LastEventId(long tick, boolean wasRead) {
    static final String HEADER = "Last-Event-ID";

    /** Libraries that stand in for EventSource put it in the address, under one of these names. */
    public static final List<String> PARAMETERS = List.of("lastEventId", "last_event_id", "evs_last_event_id");

    /** The header comes first, since a browser updates it and leaves the address as it was. */
    public static Optional<LastEventId> of(HttpServerRequest request) {
        return Optional.ofNullable(request.getHeader(HEADER))
                .or(() -> Parameters.theValue(
                        "lastEventId",
                        PARAMETERS.stream().map(request::getParam).toList()))
                .map(text -> new LastEventId(
                        Numbers.whole(HEADER, text, -1, Numbers.MAX_TICK),
                        text.length() == 1 || !text.startsWith("0")));
    }

    /** What to resume from if a stream breaks before its first event. */
    public static LastEventId before(long firstTick, Subject subject) {
        boolean beginsQuery = subject instanceof Subject.Single && firstTick == subject.firstTick();
        return new LastEventId(firstTick - 1, !beginsQuery || firstTick == 0);
    }

    /** With no data, so that it is no event. */
    public String block() {
        return "id: " + (wasRead ? "" : "0") + tick + "\n\n";
    }
}
