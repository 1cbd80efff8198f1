package io.tailwatch.engine.partition;

import io.tailwatch.engine.partition.CostProfile.Piece;
import java.util.List;

/**
 * Regions are cut by cost, so one with few queries could be given more paths than its heap holds. A region that is
 * nearly full therefore adds a rent to each path's cost, and raises it until the balancer takes paths away.
 */
public final class PathRent {
    private static final double AIMED_FULLNESS = 0.85;
    /** With rents this high everywhere, regions are in effect cut by count. */
    private static final double HIGHEST = 10;

    /** All paths' rent, as a multiple of the region's true cost. */
    private double rent;

    /** The profile to report, for a region with room for so many paths. One thread at a time. */
    public CostProfile addTo(CostProfile profile, long room) {
        double paths = profile.pieces().stream().mapToDouble(Piece::paths).sum();
        double excess = Math.min(1, paths / (double) Math.max(1, room) - AIMED_FULLNESS);
        // It falls slowly, or the paths would come straight back.
        rent = Math.clamp(rent + (1 + rent) * excess / (excess > 0 ? 2 : 16), 0, HIGHEST);
        if (rent == 0 || paths == 0) {
            return profile;
        }
        double each = rent * (double) profile.predictedNanos() / paths;
        List<Piece> dearer = profile.pieces().stream()
                .map(piece -> new Piece(piece.start(), piece.cost() + each * piece.paths(), piece.paths()))
                .toList();
        return new CostProfile(
                profile.tick(), dearer, (long) ((1 + rent) * (double) profile.measuredNanos()), profile.pace());
    }
}
