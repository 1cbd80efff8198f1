package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Origin;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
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

    /** An entry's first command. From the first of these on, rows are kept, and the newest rules apply. */
    AppliedLog atSecond(long second) {
        if (state.rules() == 0) {
            apply(new Command.KeepEnded(state.endedKeptTicks()));
        }
        apply(Command.Leap.at(1000 * second, "test", true));
        return this;
    }

    CommandReply addPlain(long nowTick, Query... queries) {
        return apply(new Command.AddQueries(
                nowTick, QueryCodec.encode(List.of(queries)), QueryBook.PLAIN, limit, true, Command.AT_ONCE));
    }

    CommandReply endPlain(long nowTick, long id) {
        return apply(new Command.EndQuery(nowTick, id, null, QueryBook.PLAIN, Command.AT_ONCE, true, null, limit));
    }

    CommandReply endPlain(long nowTick, String feed) {
        return apply(new Command.EndFeed(nowTick, feed, -1, 100, QueryBook.PLAIN, Command.AT_ONCE, true));
    }

    List<ChangeReceipt> change(long nowTick, Change... changes) {
        return apply(new Command.ApplyChanges(nowTick, QueryCodec.encodeChanges(List.of(changes)), limit))
                .receipts();
    }

    /** Each tick is a second. */
    void pass(long fromTick, long untilTick) {
        for (long tick = fromTick; tick <= untilTick; tick++) {
            atSecond(tick).apply(new Command.Fix(tick));
        }
    }

    /** As if every tick up to that one had passed long ago, so that all that has had its time is forgotten. */
    void skipTo(long tick) {
        atSecond(tick).apply(new Command.Fix(tick));
        Draft draft = new Draft(state);
        draft.recentlyFixed = Collections.nCopies(Draft.ENDED_KEPT_TICKS + 1, tick);
        state = draft.state();
        apply(Command.NOTHING);
        atSecond(tick + 1);
    }

    /** One that follows the cluster of the other logs here, or is restored from its backup if there are no addresses. */
    static AppliedLog successor(String... urls) {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        log.state = ControlState.founding(new ClusterConfig(
                2, "next", MEMBERS, 3, 60, Schedule.WALL, "cost", new Origin("test", "test", List.of(urls))));
        return log;
    }

    byte[] file(OptionalLong since) {
        var out = new ByteArrayOutputStream();
        new QuerySnapshot(state)
                .file(QueryFile.Source.of(config(Schedule.WALL), "graph"), 0, since)
                .forEachRemaining(out::writeBytes);
        return out.toByteArray();
    }

    /** Copies what has changed in the other, or all of it. Gives the commands that this took. */
    List<Command> copy(AppliedLog other) {
        try (var file = new QueryFileReader(
                new ByteArrayInputStream(other.file(new QuerySnapshot(state).copiedThrough())), "the file")) {
            List<Command> sent = new ArrayList<>();
            for (var copy = new QueryCopy(file, limit); !copy.isDone(); ) {
                sent.add(copy.next(state));
                assertThat(apply(sent.getLast()).refusal()).isNull();
            }
            return sent;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Another cluster, which has taken over at that tick from a backup of this one, or by a switch. */
    AppliedLog succeededAt(long tick, boolean byRestore) {
        AppliedLog next = (byRestore ? successor() : successor("http://test")).atSecond(tick);
        next.copy(this);
        next.apply(new Command.TakeOver(tick, tick, state.version(), 0, byRestore));
        return next;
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
