package io.tailwatch.tools.bench;

import io.tailwatch.client.Receipt;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Result;
import io.tailwatch.tools.OutcomeCounts;
import java.util.List;
import org.HdrHistogram.Histogram;

/** The counts and times of one tick, or of several added up. Times are in microseconds. */
final class Tally {
    private static final int SIGNIFICANT_DIGITS = 2;

    final OutcomeCounts positions = new OutcomeCounts();

    /** From when a batch was due to be sent, so that a sender's own delay is not hidden. */
    final Histogram acknowledgement = new Histogram(SIGNIFICANT_DIGITS);

    /** From the scheduled close to receipt, once for each result. */
    final Histogram latency = new Histogram(SIGNIFICANT_DIGITS);

    long offered;
    /** Sent too late for their tick, and in no other figure. */
    long delayed;

    /** Due to leave in time, but kept too long by the load generator itself. They count as offered. */
    long heldUp;

    long worstSendLag;
    long due;
    long exact;
    long noPath;
    long late;
    long incomplete;

    synchronized void sent(int count, PositionLoad.Departure departure) {
        offered += departure.dueInTime() ? count : 0;
        delayed += departure.dueInTime() ? 0 : count;
        heldUp += departure.dueInTime() && !departure.leftInTime() ? count : 0;
        worstSendLag = Math.max(worstSendLag, departure.lagMicros());
    }

    synchronized void acknowledged(Receipt receipt, long micros) {
        positions.add(receipt);
        acknowledgement.recordValue(Math.max(0, micros));
    }

    synchronized void received(List<Result> results, long micros) {
        if (!results.isEmpty()) {
            latency.recordValueWithCount(Math.max(0, micros), results.size());
        }
        for (Result result : results) {
            switch (result.status()) {
                case EXACT -> exact++;
                case NO_PATH -> noPath++;
                case LATE -> late++;
                case INCOMPLETE -> incomplete++;
            }
        }
    }

    synchronized long onTime() {
        return exact + noPath;
    }

    synchronized long results() {
        return onTime() + late + incomplete;
    }

    long saved() {
        return positions.count(Outcome.ACCEPTED);
    }

    /** The share of the results that was not on time, plus the share of the positions that was not saved. */
    synchronized double lostShare() {
        return (double) (due - onTime()) / Math.max(1, due) + (double) (offered - saved()) / Math.max(1, offered);
    }

    static Tally sum(List<Tally> tallies) {
        Tally sum = new Tally();
        for (Tally tally : tallies) {
            synchronized (tally) {
                sum.positions.add(tally.positions);
                sum.acknowledgement.add(tally.acknowledgement);
                sum.latency.add(tally.latency);
                sum.offered += tally.offered;
                sum.delayed += tally.delayed;
                sum.heldUp += tally.heldUp;
                sum.worstSendLag = Math.max(sum.worstSendLag, tally.worstSendLag);
                sum.due += tally.due;
                sum.exact += tally.exact;
                sum.noPath += tally.noPath;
                sum.late += tally.late;
                sum.incomplete += tally.incomplete;
            }
        }
        return sum;
    }

    static double millis(Histogram histogram, double percentile) {
        return histogram.getValueAtPercentile(percentile) / 1000.0;
    }
}
