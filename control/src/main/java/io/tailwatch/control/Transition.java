package io.tailwatch.control;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.ShardLine;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * What one command of the control log does: every legal change of the control state begins here. It depends on nothing
 * but the state and the command, and touches a bounded number of queries, so that no command holds up the next tick's.
 */
final class Transition {
    record Outcome(ControlState state, CommandReply reply) {}

    private final Draft draft;
    private final TakeoverTransitions inheritance;

    private Transition(Draft draft) {
        this.draft = draft;
        inheritance = new TakeoverTransitions(draft);
    }

    static Outcome apply(ControlState before, byte[] command) {
        Draft draft = new Draft(before);
        CommandReply reply;
        try {
            reply = new Transition(draft).execute(Json.read(command, Command.class));
        } catch (ChangeException refused) {
            reply = CommandReply.refused(draft.version, refused.kind(), String.valueOf(refused.getMessage()));
        }
        Forgetting.ofQueries(draft);
        return new Outcome(draft.state(), reply);
    }

    private CommandReply execute(Command command) {
        switch (command) {
            case Command.AddQueries add -> {
                return new VersionedChange(draft, add.unchangedSince()).add(add);
            }
            case Command.ReplaceQuery(long addedVersion, var next) -> {
                return new VersionedChange(draft, next.unchangedSince()).replace(addedVersion, next);
            }
            case Command.EndQuery end -> {
                return new VersionedChange(draft, end.unchangedSince()).end(end);
            }
            case Command.EndFeed end -> {
                return new VersionedChange(draft, end.unchangedSince()).end(end);
            }
            case Command.ApplyChanges changes -> {
                return OrderedChanges.at(draft, changes.nowTick(), changes.limit())
                        .applyEach(changes);
            }
            case Command.StartAll starts -> {
                return OrderedChanges.at(draft, starts.nowTick(), starts.limit())
                        .startAll(starts);
            }
            case Command.RaiseFloor floor -> {
                return OrderedChanges.at(draft, floor.nowTick(), QueryLimit.NONE)
                        .raise(floor);
            }
            case Command.NoteRefusal(long firstId, long since) ->
                draft.noteChange(RecentChanges.keyOfRefusal(firstId), since);
            case Command.Fix(long tick) -> draft.fix(tick);
            case Command.KeepEnded(int ticks, int rules) -> {
                draft.endedKeptTicks = ticks;
                draft.rules = rules;
            }
            case Command.Leap leap -> leap(leap);
            case Command.Name name -> draft.clusterState = draft.clusterState.naming(name);
            case Command.Publish publish -> draft.clusterState = draft.clusterState.publishing(publish);
            case Command.Rewind(long tick) -> draft.clusterState = draft.clusterState.rewinding(tick);
            case Command.Plan(MapPlan plan, boolean recovery) ->
                change(draft.clusterState.teams().planning(plan, recovery, draft.fixedThrough()));
            case Command.EndTeam(int team, long fromTick) ->
                change(draft.clusterState.teams().ending(team, fromTick));
            case Command.SetBackfill _ -> {}
            case Command.Suspend(int shard, int generation, int unusedTicks) ->
                change(shard, line -> line.suspending(generation, draft.fixedThrough(), unusedTicks));
            case Command.Resume(int shard, int generation) -> change(shard, line -> line.resuming(generation));
            case Command.Renew(int shard, int generation, var founders) ->
                change(shard, line -> line.renewing(generation, founders, draft.fixedThrough()));
            case Command.OfResharding step -> draft.clusterState = draft.clusterState.with(resharding(step));
            case Command.Limit(long tick, String successor, var urls) ->
                change(tenure().limiting(tick, successor, urls, draft.fixedThrough()));
            case Command.Confirm(long tick, String successor) -> change(tenure().confirming(tick, successor));
            case Command.Follow(long tick, String successor, boolean dropsUnlikeCopies) ->
                inheritance.follow(tenure().following(successor, tick, dropsUnlikeCopies));
            case Command.Copied ticks -> inheritance.note(ticks);
            case Command.Locate(String cluster, var urls) -> change(tenure().locating(cluster, urls));
            case Command.FeedFrom(String source, var feed) -> inheritance.feed(tenure().fedBy(source, feed));
            case Command.DropOffMap(String source) -> change(tenure().droppingOffMap(source));
            case Command.Release(String standby, long number) -> change(tenure().releasing(standby, number));
            case Command.OfForce old -> inheritance.replay(old);
            case Command.CopyQueries part -> inheritance.copy(part);
            case Command.TakeOver order -> inheritance.takeOver(order);
            case Command.AddMember(Member member) -> change(members().adding(member));
            case Command.CountMember(int id) -> change(members().counting(id));
            case Command.ReconcileMembers newest -> change(members().reconciled(newest));
            case Command.RetireMember(int id, var replicas) ->
                change(members()
                        .startingToRetire(id, Objects.requireNonNullElse(replicas, ClusterConfig.USUAL_REPLICAS)));
            case Command.SetZones(var zones) -> change(members().inZones(zones));
            case Command.SetReplicas(int count) -> change(members().withReplicas(count));
            case Command.RemoveMember(int id) -> change(members().removing(id));
        }
        return CommandReply.done(draft.version);
    }

    /** Versions that have got ahead of the time keep their lead, and so go on rising with it. */
    private void leap(Command.Leap leap) {
        long least = leap.version();
        if (draft.version > least + draft.lead + Command.Leap.SLACK) {
            draft.lead = draft.version - least;
        }
        draft.version = Math.max(draft.version, Math.min(least + draft.lead, Command.Leap.HIGHEST));
        Boolean sureOfTime = leap.sureOfTime();
        if (sureOfTime != null) {
            Rows before = draft.rows;
            draft.rows = before.at(leap.second(), sureOfTime);
            if (!before.areKept()) {
                RowUpgrade.ofOwnState(draft);
            } else if (draft.rows.sweptAt() != before.sweptAt()) {
                Forgetting.ofRows(draft);
            }
        }
    }

    private Tenure tenure() {
        return draft.tenure();
    }

    private void change(Teams next) {
        draft.clusterState = draft.clusterState.with(next);
    }

    private void change(Tenure next) {
        draft.change(next);
    }

    private void change(int shard, UnaryOperator<ShardLine> step) {
        draft.clusterState =
                draft.clusterState.with(draft.clusterState.generations().changing(shard, step));
    }

    /** No layout begins or cuts over during a switch. A switch that is named after a cut lies beyond it. */
    private Generations resharding(Command.OfResharding step) {
        Generations now = draft.clusterState.generations();
        long fixed = draft.fixedThrough();
        boolean mayChange = !draft.manual && tenure().isSteady();
        return switch (step) {
            case Command.BeginResharding(int founding, int firstShard, var founders) ->
                mayChange ? now.beginningToReshard(founding, firstShard, founders, fixed) : now;
            case Command.AbandonResharding(int firstShard) -> now.abandoning(firstShard, fixed);
            case Command.CutOver(int firstShard, int unusedTicks) ->
                mayChange ? now.cuttingOver(firstShard, fixed, unusedTicks) : now;
            case Command.SettleCopy(int firstShard, boolean whole) -> now.settling(firstShard, whole, fixed);
        };
    }

    private Membership members() {
        return draft.clusterState.membership();
    }

    private void change(Membership next) {
        draft.clusterState = draft.clusterState.with(next);
    }
}
