package io.tailwatch.engine;

import io.tailwatch.paths.Window;
import java.util.stream.IntStream;

/**
 * How predictions divide the window. The <em>key</em> is {@code blocks} whole blocks of {@code period} ticks that end
 * just before the epoch. The <em>tail</em> is the ticks before it, which leave one by one, and the <em>head</em> is
 * those that have come since. The key stays in the window until the head holds {@code lastHead()} ticks.
 */
record Horizon(int window, int period, int blocks) {
    static final int USUAL_WINDOW = 60;

    /** A window of one tick has no past to predict from, so its key is the loaded tick itself. */
    static Horizon of(Window window) {
        int period = Math.max(1, window.size() / 6);
        return new Horizon(window.size(), period, Math.max(1, window.size() / period - 1));
    }

    int keyTicks() {
        return blocks * period;
    }

    int lastHead() {
        return Math.min(period, window - keyTicks());
    }

    /** The earliest epoch whose key lies in this tick's window. */
    long epochFor(long tick) {
        return Math.ceilDiv(tick + 1 - lastHead() - lag(), period) * period + lag();
    }

    /** Its epochs start this long after the {@link Window}'s, so that no tick pays for both a new key and a handover. */
    int lag() {
        return period * 3 / 5;
    }

    /** Where a block of the epoch's key, 0 being the oldest, sits in a ring of blocks. */
    int ringPlace(long epoch, int block) {
        return Math.floorMod(Math.floorDiv(epoch, period) + block, blocks);
    }

    int[] ringPlaces(long epoch) {
        return IntStream.range(0, blocks).map(block -> ringPlace(epoch, block)).toArray();
    }
}
