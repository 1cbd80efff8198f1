package io.tailwatch.engine.forest;

import static io.tailwatch.engine.forest.BoxTree.FAN_OUT;

import io.tailwatch.engine.prediction.AnchoredBounds;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.engine.store.Ranking;
import io.tailwatch.engine.store.Rider;
import io.tailwatch.roads.distance.Field;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Goes down the {@link PivotClusters} for one search, and gives it the paths that no lower bound rules out. One thread at a time. */
final class PivotClusterWalk {
    /** Opening a node is cheaper than measuring its centre, unless the readings turn out to rule out little. */
    private static final int NODES_ON_TRUST = 12;

    private final Field field;
    private final RiderParts rider;
    private final AnchoredBounds sketches;
    private final Ranking ranking;
    private final Scores scores;
    private final Leads leads;
    private final Effort effort;
    private final Prefetch prefetch = new Prefetch();
    private final int[] lowerBounds = new int[FAN_OUT];

    /** The entries whose centres are to be measured. */
    private final IntArrayList waiting = new IntArrayList();

    // For a batch of those.
    private final int[] batch = new int[Field.BATCH];
    private final int[] opened = new int[Field.BATCH];
    private final long[] centres = new long[Field.BATCH];
    private final long[] reaches = new long[Field.BATCH];
    private final long[] parked = new long[Field.BATCH];

    private final long[] anchors = new long[Field.BATCH];

    // The members that their slacks let through, each under its anchor's number, and their lower bounds.
    private final long[] passed = new long[AnchoredBounds.Batch.ROOM];
    private final long[] memberBounds = new long[AnchoredBounds.Batch.ROOM];

    /** The rider's, until the sketches have needed them. */
    private long[] points = Rider.NO_POINTS;

    private boolean sketched;
    private int nodesOnTrust;
    private boolean warm;

    PivotClusterWalk(
            Field field,
            RiderParts rider,
            AnchoredBounds sketches,
            Ranking ranking,
            Scores scores,
            Leads leads,
            Effort effort) {
        this.field = field;
        this.rider = rider;
        this.sketches = sketches;
        this.ranking = ranking;
        this.scores = scores;
        this.leads = leads;
        this.effort = effort;
    }

    /**
     * Goes as far as it can without the leads.
     *
     * @param barIsClose whether the bar will not fall far. Then every entry's turn would come anyway, so none becomes a lead.
     */
    void start(PivotClusters pivotClusters, DwellPoints path, boolean barIsClose) {
        points = path.readings.points;
        sketched = !path.flickers();
        warm = barIsClose;
        nodesOnTrust = NODES_ON_TRUST;
        if (pivotClusters.tree.height() > 0) {
            take(pivotClusters, Leads.of(pivotClusters.tree.height(), 0));
            measureCentres(pivotClusters);
        }
    }

    /** Follows a lead. Call {@link #measureCentres} after a batch of them. */
    void take(PivotClusters pivotClusters, int lead) {
        if (Leads.level(lead) > 0 && nodesOnTrust-- > 0) {
            openNode(pivotClusters, Leads.level(lead), Leads.entry(lead), -Scores.HIGHEST);
        } else {
            waiting.add(lead);
        }
    }

    /** Measures the waiting entries' centres, and then those that opening them adds. */
    void measureCentres(PivotClusters pivotClusters) {
        for (int done = 0, count; done < waiting.size(); done += count) {
            effort.stopIfLongAndTold();
            count = Math.min(Field.BATCH, waiting.size() - done);
            waiting.getElements(done, batch, 0, count);
            for (int i = 0; i < count; i++) {
                PivotClusters.Level level = pivotClusters.level(Leads.level(batch[i]));
                centres[i] = level.centres()[Leads.entry(batch[i])];
                reaches[i] = level.reaches()[Leads.entry(batch[i])];
            }
            scoreParked(count);
            int open = 0;
            for (int i = 0; i < count; i++) {
                long over = parked[i] - reaches[i] - ranking.bar();
                opened[open] = i;
                open += (int) ((over - 1) >>> 63);
            }
            long words = 0;
            for (int n = 0; n < open; n++) {
                words += pivotClusters.touch(Leads.level(batch[opened[n]]), Leads.entry(batch[opened[n]]));
            }
            prefetch.keep(words);
            int clusters = 0;
            for (int n = 0; n < open; n++) {
                int i = opened[n];
                if (Leads.level(batch[i]) == 0) {
                    anchors[clusters] = centres[i];
                    opened[clusters++] = i;
                } else {
                    openNode(pivotClusters, Leads.level(batch[i]), Leads.entry(batch[i]), parked[i]);
                }
            }
            if (clusters > 0) {
                openPivotClusters(pivotClusters, clusters);
            }
        }
        waiting.clear();
    }

    private void scoreParked(int count) {
        field.find(centres, count);
        field.fromAllTicks(count, parked);
        effort.lookUp(count, Effort.CENTRE);
    }

    /** Takes a lower bound for the score of a vehicle parked at the node's centre. */
    private void openNode(PivotClusters pivotClusters, int level, int node, long parkedLowerBound) {
        PivotClusters.Level below = pivotClusters.level(level - 1);
        int bar = rider.units(ranking.bar() + pivotClusters.level(level).slacks()[node], rider.slackFromPoint);
        int passed = 0;
        for (int left = pivotClusters.tree.siftBoxes(level, node, rider, bar, lowerBounds, 0);
                left != 0;
                left &= left - 1) {
            int i = Integer.numberOfTrailingZeros(left);
            int child = node * FAN_OUT + i;
            long byReadings = rider.decimetres(lowerBounds[i], rider.slackFromPoint) - below.slacks()[child];
            long byParent = parkedLowerBound - below.toParents()[child] - below.reaches()[child];
            long lowerBound = Math.max(byReadings, byParent);
            if (below.slacks()[child] == Slacks.GONE || lowerBound > ranking.bar()) {
                continue;
            }
            if (warm) {
                passed |= 1 << i;
            } else {
                leads.add(lowerBound, Leads.of(level - 1, child));
            }
        }
        effort.spend(Effort.NODE);
        boolean few = Integer.bitCount(passed) <= nodesOnTrust;
        for (; passed != 0; passed &= passed - 1) {
            int lead = Leads.of(level - 1, node * FAN_OUT + Integer.numberOfTrailingZeros(passed));
            if (few) {
                take(pivotClusters, lead);
            } else {
                waiting.add(lead);
            }
        }
    }

    /** For the first so many that are {@link #opened}. */
    private void openPivotClusters(PivotClusters pivotClusters, int count) {
        if (sketched && points.length > 0) {
            sketches.centreOn(points);
            points = Rider.NO_POINTS;
        }
        sketches.anchorAt(anchors, sketched ? count : 0);
        Slacks members = pivotClusters.members;
        int size = 0;
        for (int n = 0; n < count; n++) {
            // A member that is gone has a negative slack.
            long least = Math.max(0, parked[opened[n]] - ranking.bar());
            int end = pivotClusters.endOfMembers(batch[opened[n]]);
            for (int from = pivotClusters.firstMember(batch[opened[n]]), to; from < end; from = to) {
                to = Math.min(end, from + passed.length - size);
                size = members.listFrom(least, from, to, (long) n << Integer.SIZE, passed, size);
                if (size > passed.length / 2) {
                    addLeads(members, size);
                    size = 0;
                }
            }
        }
        addLeads(members, size);
    }

    /** A slack allows for a member having driven straight at the rider. Its sketch tells where it went. Returns how many are left. */
    private int ruleOut(int count) {
        AnchoredBounds.Batch listed = sketches.batch;
        listed.size = count;
        sketches.bound();
        effort.spend((long) count * Effort.SKETCH);
        int left = 0;
        for (int i = 0; i < count; i++) {
            long lowerBound = listed.lowerBounds[i];
            listed.slots[left] = listed.slots[i];
            memberBounds[left] = Math.max(memberBounds[i], lowerBound);
            left += (int) ((lowerBound - ranking.bar() - 1) >>> 63);
        }
        return left;
    }

    private void addLeads(Slacks members, int count) {
        AnchoredBounds.Batch listed = sketches.batch;
        for (int i = 0; i < count; i++) {
            int n = (int) (passed[i] >> Integer.SIZE);
            int slack = members.of((int) passed[i]);
            listed.set(i, members.slot((int) passed[i]), n, slack);
            memberBounds[i] = parked[opened[n]] - slack;
        }
        int left = sketched ? ruleOut(count) : count;
        for (int i = 0; i < left; i++) {
            long lowerBound = Math.max(memberBounds[i], scores.need(listed.slots[i]));
            if (lowerBound <= ranking.bar()) {
                leads.add(lowerBound, Leads.PATH | listed.slots[i]);
            }
        }
    }
}
