package io.tailwatch.control;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tailwatch.consensus.Run;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.log.lease.Layouts;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.transport.Member;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A step of the control log, stored as JSON. Applying one twice does no harm, so proposers may retry. A change of a
 * query has no effect if its id has been changed after version {@code unchangedSince}. That and the limit are null only
 * in entries that the first release wrote. If it is {@link QueryBook#PLAIN}, the {@link FirstQueryRule} applies instead.
 *
 * <p>Such a change takes effect after the newest fixed tick, or after {@code afterTick} if that is later. It is null only
 * in the entries of releases before 0.4.0, which know no added versions and must apply as they did.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "v1")
@JsonSubTypes({
    @JsonSubTypes.Type(Command.AddQueries.class),
    @JsonSubTypes.Type(Command.ReplaceQuery.class),
    @JsonSubTypes.Type(Command.NoteRefusal.class),
    @JsonSubTypes.Type(Command.EndQuery.class),
    @JsonSubTypes.Type(Command.ApplyChanges.class),
    @JsonSubTypes.Type(Command.StartAll.class),
    @JsonSubTypes.Type(Command.RaiseFloor.class),
    @JsonSubTypes.Type(Command.Fix.class),
    @JsonSubTypes.Type(Command.Name.class),
    @JsonSubTypes.Type(Command.Publish.class),
    @JsonSubTypes.Type(Command.Plan.class),
    @JsonSubTypes.Type(Command.EndTeam.class),
    @JsonSubTypes.Type(Command.SetBackfill.class),
    @JsonSubTypes.Type(Command.AddMember.class),
    @JsonSubTypes.Type(Command.CountMember.class),
    @JsonSubTypes.Type(Command.RetireMember.class),
    @JsonSubTypes.Type(Command.ReconcileMembers.class),
    @JsonSubTypes.Type(Command.RemoveMember.class),
    @JsonSubTypes.Type(Command.EndFeed.class),
    @JsonSubTypes.Type(Command.Rewind.class),
    @JsonSubTypes.Type(Command.KeepEnded.class),
    @JsonSubTypes.Type(Command.Leap.class),
    @JsonSubTypes.Type(Command.SetZones.class),
    @JsonSubTypes.Type(Command.SetReplicas.class),
    @JsonSubTypes.Type(Command.CopyQueries.class),
    @JsonSubTypes.Type(Command.Suspend.class),
    @JsonSubTypes.Type(Command.Resume.class),
    @JsonSubTypes.Type(Command.Renew.class),
    @JsonSubTypes.Type(Command.BeginResharding.class),
    @JsonSubTypes.Type(Command.AbandonResharding.class),
    @JsonSubTypes.Type(Command.CutOver.class),
    @JsonSubTypes.Type(Command.SettleCopy.class),
    @JsonSubTypes.Type(Command.Limit.class),
    @JsonSubTypes.Type(Command.Confirm.class),
    @JsonSubTypes.Type(Command.Yield.class),
    @JsonSubTypes.Type(Command.Follow.class),
    @JsonSubTypes.Type(Command.Copied.class),
    @JsonSubTypes.Type(Command.Locate.class),
    @JsonSubTypes.Type(Command.FeedFrom.class),
    @JsonSubTypes.Type(Command.DropOffMap.class),
    @JsonSubTypes.Type(Command.AllowForce.class),
    @JsonSubTypes.Type(Command.Grant.class),
    @JsonSubTypes.Type(Command.Release.class),
    @JsonSubTypes.Type(Command.Force.class),
    @JsonSubTypes.Type(Command.TakeOver.class)
})
public sealed interface Command {
    /** Changes nothing; its place in the log tells a server when it has seen all earlier entries. */
    Command NOTHING = new Fix(-1);

    /** The {@code afterTick} of every new entry. Only release 0.4.0 put changes off. */
    long AT_ONCE = -1;

    /**
     * The queries are in {@link QueryCodec} form. The wall clock's tick, or -1, is fixed first.
     *
     * @param freesRunOut false only in earlier releases' entries, which must be refused on replay if they were before
     * @param knowsStaleCopies whether the conflict of an overtaken copy is left unnoted; false in the entries of releases up to 0.5.0
     */
    record AddQueries(
            long nowTick,
            byte[] queries,
            @Nullable Long unchangedSince,
            @Nullable QueryLimit limit,
            boolean freesRunOut,
            @Nullable Long afterTick,
            boolean knowsStaleCopies)
            implements Command {
        public AddQueries(
                long nowTick,
                byte[] queries,
                @Nullable Long unchangedSince,
                @Nullable QueryLimit limit,
                boolean freesRunOut,
                @Nullable Long afterTick) {
            this(nowTick, queries, unchangedSince, limit, freesRunOut, afterTick, true);
        }
    }

    /** Adds one query in place of the standing one with that added version, so that no tick lacks both. */
    record ReplaceQuery(long addedVersion, AddQueries next) implements Command {}

    /** Stands for a large addition that was refused without reaching the log, so that no copy of it succeeds later. */
    record NoteRefusal(long firstId, long unchangedSince) implements Command {}

    /**
     * Ends the query with that added version, or without one the newest with the id.
     *
     * @param noted whether an end that finds no query is among the recent changes; false in the entries of releases up to 0.5.0
     * @param name the id's, if it was given by name
     * @param limit for the row of an end that finds no query
     */
    record EndQuery(
            long nowTick,
            long id,
            @Nullable Long addedVersion,
            @Nullable Long unchangedSince,
            @Nullable Long afterTick,
            boolean noted,
            @Nullable String name,
            @Nullable QueryLimit limit)
            implements Command {
        public EndQuery(
                long nowTick,
                long id,
                @Nullable Long addedVersion,
                @Nullable Long unchangedSince,
                @Nullable Long afterTick,
                boolean noted) {
            this(nowTick, id, addedVersion, unchangedSince, afterTick, noted, null, null);
        }
    }

    /**
     * Ends the first so many of a feed's standing queries after that id. It leaves those that were added since.
     *
     * @param noted whether it has a key of its own among the recent changes; false in the entries of releases up to 0.5.0
     */
    record EndFeed(
            long nowTick,
            String feed,
            long afterId,
            int most,
            long unchangedSince,
            @Nullable Long afterTick,
            boolean noted)
            implements Command {}

    /** Ordered changes in {@link QueryCodec} form. Each applies or not by itself, unless a version refuses them all. */
    record ApplyChanges(
            long nowTick,
            byte[] changes,
            QueryLimit limit,
            @Nullable Long unchangedSince) implements Command {
        public ApplyChanges(long nowTick, byte[] changes, QueryLimit limit) {
            this(nowTick, changes, limit, null);
        }
    }

    /** Starts in {@link QueryCodec} form, of which all apply or none. */
    record StartAll(long nowTick, byte[] starts, long unchangedSince, QueryLimit limit) implements Command {}

    /** Raises a feed's floor, and gives that time to the first so many of its queries after that id that have none. */
    record RaiseFloor(long nowTick, String feed, long asOf, long afterId, int most) implements Command {}

    /** Fixes the queries of every tick up to this one. On the manual clock, that closes them. */
    record Fix(long tick) implements Command {}

    /**
     * Keeps ended queries for at least this many ticks. Every leader begins with it. It is an entry, so that older ones
     * apply as they did.
     *
     * @param rules the revision of the rules by which later entries apply; 0 in the logs of releases up to 0.7.0
     */
    record KeepEnded(int ticks, int rules) implements Command {
        static final int NEWEST_RULES = 1;

        public KeepEnded(int ticks) {
            this(ticks, NEWEST_RULES);
        }
    }

    /**
     * Raises the version to this one and the state's lead, unless it is past that. The leader begins every entry with one.
     *
     * @param sureOfTime whether {@link Rows} may be forgotten by this time; null in the entries of releases up to 0.6.0,
     *     which keep none
     */
    record Leap(long version, @Nullable Boolean sureOfTime) implements Command {
        static final int VERSIONS_PER_MILLISECOND = 1000;

        /** Whatever a clock says, versions stay exact in JavaScript. */
        static final long HIGHEST = 1L << 52;

        /** A version that is further ahead than a second was given out by a clock that was wrong. Part of the log's format. */
        static final long SLACK = 1000 * VERSIONS_PER_MILLISECOND;

        public Leap(long version) {
            this(version, null);
        }

        /**
         * Versions keep up with the time, so a restored cluster gives out none that it has lost, and they stay in order
         * with those. The last digits tell apart two clusters that make a change at one moment.
         */
        static Leap at(long nowMillis, String clusterId, boolean sureOfTime) {
            return new Leap(
                    Math.min(nowMillis, HIGHEST / VERSIONS_PER_MILLISECOND) * VERSIONS_PER_MILLISECOND
                            + Math.floorMod(clusterId.hashCode(), VERSIONS_PER_MILLISECOND),
                    sureOfTime);
        }

        long second() {
            return version / VERSIONS_PER_MILLISECOND / 1000;
        }
    }

    /**
     * Manual clock: proposes the first tick. The earliest releases' entries have no votes, and count only if they come first.
     *
     * @param addsUp whether its votes are kept if it loses; false in the entries of releases up to 0.5.0
     */
    record Name(long tick, int votes, boolean addsUp) implements Command {
        /** More than any positions can outvote. */
        static final int FOR_GOOD = Integer.MAX_VALUE;

        public Name(long tick, int votes) {
            this(tick, votes, true);
        }
    }

    /** Every region has finished the tick under that map or a later one. Earlier releases named no map. */
    record Publish(long tick, @Nullable Long map) implements Command {}

    /** Manual clock: takes the regions back to a tick whose results have been lost. */
    record Rewind(long tick) implements Command {}

    /** A recovery map replaces all others of its team, so that no tick waits for a lost server. */
    record Plan(MapPlan plan, boolean recovery) implements Command {}

    /** Frees a team's servers from that tick on, unless it is the last team. */
    record EndTeam(int team, long fromTick) implements Command {}

    /** Only in the logs of earlier releases. It changes nothing. */
    record SetBackfill() implements Command {}

    record AddMember(Member member) implements Command {}

    /** A server that was added has been heard from, and now counts towards the majority. */
    record CountMember(int id) implements Command {}

    /** A server for each of a shard's replicas must stay. It names those of the founding; up to 0.6.0 none, for three. */
    record RetireMember(int id, @Nullable Integer replicas) implements Command {
        public RetireMember(int id) {
            this(id, null);
        }
    }

    /**
     * Only in the logs of release 0.4.0, which chose between lists of members after a restore.
     *
     * @param brokenAtMillis the least version that the outcome has
     */
    record ReconcileMembers(long heardVersion, List<Member> heard, long brokenAtMillis) implements Command {}

    record RemoveMember(int id) implements Command {}

    /** Gives each member a zone, by its id. */
    record SetZones(Map<Integer, String> zones) implements Command {}

    /** Sets how many replicas each shard should have. */
    record SetReplicas(int count) implements Command {}

    /**
     * Gives a cluster that follows a part of one {@link QueryFile}, whose header has the numbers. It is refused once a
     * part of a newer file has been given, so that a delayed copy undoes nothing.
     *
     * @param rows in {@link CopiedRows} form
     * @param last whether all other parts have been given
     * @param remembered null if the file is from a release that keeps no {@link Rows}
     */
    record CopyQueries(
            String lineage,
            long version,
            @Nullable Long since,
            byte[] rows,
            long forgotten,
            long forgottenThrough,
            boolean last,
            @Nullable Remembered remembered,
            @Nullable Restored restored)
            implements Command {
        /** The rows of this part's ids are in {@link RowCodec} form. */
        public record Remembered(byte[] ofIds, List<FeedRow> ofFeeds) {}
    }

    /**
     * Stops extending the lease of a shard's newest generation, which has no leader.
     *
     * @param unusedTicks at the lease's end, which no leader takes. Releases up to 0.5.0 wrote none
     */
    record Suspend(int shard, int generation, int unusedTicks) implements Command {}

    record Resume(int shard, int generation) implements Command {}

    /** Names the successor of a suspended generation. */
    record Renew(int shard, int generation, List<Run> founders) implements Command {}

    /** A step of {@link Layouts}. The new layout is named by its first shard. */
    sealed interface OfResharding extends Command {}

    /** Founds a new layout, with these founders for each of its shards. */
    record BeginResharding(int foundingShards, int firstShard, List<List<Run>> founders) implements OfResharding {}

    record AbandonResharding(int firstShard) implements OfResharding {}

    /** Gives it the ticks after the lease, of which so many are unused. */
    record CutOver(int firstShard, int unusedTicks) implements OfResharding {}

    /** Says that each of its shards has every copy, or else lets them go on without. */
    record SettleCopy(int firstShard, boolean whole) implements OfResharding {}

    /** Offers all ticks from this one on to a standby. The entry that fixes the tick before it hands over, or drops it. */
    record Limit(long tick, String successor, List<String> urls) implements Command {}

    /** The standby is whole, and the limit is near. */
    record Confirm(long tick, String successor) implements Command {}

    /**
     * Makes a cluster that has handed over at that tick its successor's standby. The successor must have taken over.
     *
     * @param dropsUnlikeCopies whether it gives up what it once copied under another graph or window; false in the
     *     entries of releases up to 0.6.0
     */
    record Follow(long tick, String successor, boolean dropsUnlikeCopies) implements Command {
        public Follow(long tick, String successor) {
            this(tick, successor, true);
        }
    }

    /**
     * A standby has the queries of all ticks up to this one, and their positions from {@code knownFrom} on. That fixes
     * and closes them.
     *
     * @param lead of the source's versions over the time, which a restore from these copies must pass
     * @param offMapTick the newest of them that lacks a position because this graph lacks its road
     */
    record Copied(
            String source,
            long tick,
            long knownFrom,
            boolean alike,
            long lead,
            @Nullable Long offMapTick) implements Command {
        public Copied(String source, long tick, long knownFrom, boolean alike, long lead) {
            this(source, tick, knownFrom, alike, lead, null);
        }
    }

    /** The present addresses of the cluster that this one follows, or has handed over to. */
    record Locate(String cluster, List<String> urls) implements Command {}

    /** If that is news, a standby must be given all queries afresh. */
    record FeedFrom(String source, Tenure.Feed feed) implements Command {}

    /** Lets a standby be whole without the positions on roads that its graph lacks. */
    record DropOffMap(String source) implements Command {}

    /** Ends that standby's {@link Enlistment}, unless it has a later number. */
    record Release(String standby, long number) implements Command {}

    /**
     * From releases 0.5.0 and 0.6.0, whose standbys could be forced. {@link ForceReplay} applies them. Only a {@code Grant}
     * is still written, to note that such a standby has taken over.
     */
    sealed interface OfForce extends Command {}

    record Yield(long tick, String successor, List<String> urls) implements OfForce {}

    record AllowForce(String standby) implements OfForce {}

    record Grant(Enlistment enlistment, boolean enlists) implements OfForce {}

    record Force(long firstTick, long pastVersion) implements OfForce {}

    /**
     * Makes a cluster that follows the owner of all ticks from the first on.
     *
     * @param knownFrom a standby that has been handed over to keeps its own
     * @param pastVersion the newest that the predecessor is known to have given
     * @param lead of the predecessor's versions over the time
     * @param mayLackChanges as after a restore; a change that names any earlier version is then turned away
     */
    record TakeOver(long firstTick, long knownFrom, long pastVersion, long lead, boolean mayLackChanges)
            implements Command {}
}
