package io.tailwatch.engine.forest;

import static io.tailwatch.engine.forest.BoxTree.FAN_OUT;

import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.roads.distance.Field;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Goes down the {@link Bunches} for one search, and gives it the paths that no floor rules out. One thread at a time. */
final class BunchWalk {
    /** Opening a node is cheaper than measuring its centre, unless the readings turn out to rule out little. */
    private static final int NODES_ON_TRUST = 12;

    private final Field field;
    private final RiderParts rider;
    private final Guards guards;
    private final Scores scores;
    private final Leads leads;
    private final Effort effort;
    private final Prefetch prefetch = new Prefetch();
    private final int[] floors = new int[2 * FAN_OUT];

    /** The entries whose centres are to be measured. */
    private final IntArrayList waiting = new IntArrayList();

    // For a batch of those.
    private final int[] batch = new int[Field.BATCH];
    private final long[] centres = new long[Field.BATCH];
    private final long[] reaches = new long[Field.BATCH];
    private final long[] keys = new long[Field.BATCH];
    private final long[] terms = new long[Field.BATCH];
    private final long[] openTerms = new long[Field.BATCH];

    private int nodesOnTrust;
    private boolean ahead;
    private boolean warm;

    BunchWalk(Field field, RiderParts rider, Guards guards, Scores scores, Leads leads, Effort effort) {
        this.field = field;
        this.rider = rider;
        this.guards = guards;
        this.scores = scores;
        this.leads = leads;
        this.effort = effort;
    }

    /**
     * Goes as far as it can without the leads.
     *
     * @param barIsClose whether the bar will not fall far. Then every entry's turn would come anyway, so none becomes a lead.
     */
    void start(Bunches bunches, boolean forNext, boolean barIsClose) {
        ahead = forNext;
        warm = barIsClose;
        nodesOnTrust = NODES_ON_TRUST;
        if (bunches.tree.height() > 0) {
            take(bunches, Leads.of(bunches.tree.height(), 0));
            measureCentres(bunches);
        }
    }

    /** Follows a lead. Call {@link #measureCentres} after a batch of them. */
    void take(Bunches bunches, int lead) {
        if (Leads.level(lead) > 0 && nodesOnTrust-- > 0) {
            openNode(bunches, Leads.level(lead), Leads.entry(lead), -Guards.NONE);
        } else {
            waiting.add(lead);
        }
    }

    /** Measures the waiting entries' centres, and then those that opening them adds. */
    void measureCentres(Bunches bunches) {
        for (int done = 0, count; done < waiting.size(); done += count) {
            count = Math.min(Field.BATCH, waiting.size() - done);
            waiting.getElements(done, batch, 0, count);
            for (int i = 0; i < count; i++) {
                Bunches.Level level = bunches.level(Leads.level(batch[i]));
                centres[i] = level.centres()[Leads.entry(batch[i])];
                reaches[i] = level.reaches()[Leads.entry(batch[i])];
            }
            findParkedKeys(count);
            int open = 0;
            for (int i = 0; i < count; i++) {
                long over = keys[i] - reaches[i] - guards.bar;
                batch[open] = batch[i];
                keys[open] = keys[i];
                open += (int) ((over - 1) >>> 63);
            }
            long words = 0;
            for (int i = 0; i < open; i++) {
                words += bunches.touch(Leads.level(batch[i]), Leads.entry(batch[i]));
            }
            prefetch.keep(words);
            for (int i = 0; i < open; i++) {
                if (Leads.level(batch[i]) == 0) {
                    openBunch(bunches, batch[i], keys[i]);
                } else {
                    openNode(bunches, Leads.level(batch[i]), Leads.entry(batch[i]), keys[i]);
                }
            }
        }
        waiting.clear();
    }

    /** The keys of vehicles parked at the centres, less the step that the tree has not seen. */
    private void findParkedKeys(int count) {
        field.find(centres, count);
        field.fromAllTicks(count, keys);
        effort.lookUp(count, Effort.CENTRE);
        if (!ahead) {
            for (int i = 0; i < count; i++) {
                keys[i] -= rider.stepDm;
            }
            return;
        }
        field.fromTick(guards.ticks[0], 0, count, openTerms);
        for (int place = 1; place < guards.count; place++) {
            field.fromTick(guards.ticks[place], 0, count, terms);
            for (int i = 0; i < count; i++) {
                openTerms[i] = Math.min(openTerms[i], terms[i] - guards.offsets[place]);
            }
        }
        field.fromTick(0, 0, count, terms);
        for (int i = 0; i < count; i++) {
            keys[i] += openTerms[i] - terms[i];
        }
    }

    /** Takes a floor for the key of a vehicle parked at the node's centre. */
    private void openNode(Bunches bunches, int level, int node, long parkedKey) {
        Bunches.Level below = bunches.level(level - 1);
        int bar = rider.units(guards.bar + bunches.level(level).slacks()[node], rider.slackFromPoint);
        int passed = 0;
        for (int left = bunches.tree.siftBoxes(level, node, rider, bar, floors); left != 0; left &= left - 1) {
            int i = Integer.numberOfTrailingZeros(left);
            int child = node * FAN_OUT + i;
            long byReadings = rider.decimetres(floors[i], rider.slackFromPoint) - below.slacks()[child];
            long byParent = parkedKey - below.toParents()[child] - below.reaches()[child];
            long floor = Math.max(byReadings, byParent);
            if (below.slacks()[child] == Slacks.GONE || floor > guards.bar) {
                continue;
            }
            if (warm) {
                passed |= 1 << i;
            } else {
                leads.add(floor, Leads.of(level - 1, child));
            }
        }
        effort.spend(Effort.NODE);
        boolean few = Integer.bitCount(passed) <= nodesOnTrust;
        for (; passed != 0; passed &= passed - 1) {
            int lead = Leads.of(level - 1, node * FAN_OUT + Integer.numberOfTrailingZeros(passed));
            if (few) {
                take(bunches, lead);
            } else {
                waiting.add(lead);
            }
        }
    }

    private void openBunch(Bunches bunches, int bunch, long parkedKey) {
        Slacks members = bunches.members;
        // A member that is gone has a negative slack.
        long least = Math.max(0, parkedKey - guards.bar);
        for (int member = bunches.firstMember(bunch), end = bunches.firstMember(bunch + 1); member < end; member++) {
            if (members.of(member) >= least && scores.need(members.slot(member))) {
                leads.add(parkedKey - members.of(member), Leads.PATH | members.slot(member));
            }
        }
    }
}
