package io.tailwatch.control;

import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One copy of the control state, to which a test applies commands directly. */
final class AppliedLog {
    static final List<Member> MEMBERS = IntStream.range(0, 4)
            .mapToObj(id -> new Member(id, "127.0.0.1", 1, 2))
            .toList();

    ControlState state;
    QueryLimit limit = QueryLimit.NONE;

    AppliedLog(Schedule schedule) {
        state = ControlState.founding(config(schedule));
    }

    static ClusterConfig config(Schedule schedule) {
        return new ClusterConfig(1, "test", MEMBERS, 12, 60, schedule, "cost");
    }

    CommandReply apply(byte[] entry) {
        Transition.Outcome outcome = Transition.apply(state, entry);
        state = outcome.state();
        return outcome.reply();
    }

    CommandReply apply(Command command) {
        return apply(Json.write(command));
    }

    /** A change that is made now, and may be applied later. */
    Command adding(long nowTick, Query... queries) {
        return new Command.AddQueries(
                nowTick, QueryCodec.encode(List.of(queries)), state.version(), limit, true, Command.AT_ONCE);
    }

    Command ending(long nowTick, long id) {
        return new Command.EndQuery(nowTick, id, null, state.version(), Command.AT_ONCE, true);
    }

    Command endingFeed(long nowTick, String feed) {
        return new Command.EndFeed(nowTick, feed, -1, 100, state.version(), Command.AT_ONCE, true);
    }

    CommandReply add(long nowTick, Query... queries) {
        return apply(adding(nowTick, queries));
    }

    CommandReply end(long nowTick, long id) {
        return apply(ending(nowTick, id));
    }

    List<Query> at(long tick) {
        var all = new TreeMap<Long, Query>();
        state.queries()
                .forEachRider(
                        tick,
                        rider -> state.queries().ofRider(rider, tick).forEach(query -> all.put(query.id(), query)));
        return List.copyOf(all.values());
    }

    List<StandingQuery> lives(long id) {
        return state.queries().lives(id).stream().map(StoredQuery::standing).toList();
    }

    AppliedLog restored() {
        AppliedLog copy = new AppliedLog(Schedule.WALL);
        copy.state = ControlState.restore(state.snapshot(), state.manual());
        return copy;
    }
}
