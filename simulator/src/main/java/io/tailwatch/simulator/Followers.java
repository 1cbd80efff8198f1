package io.tailwatch.simulator;

/** Which riders are followed, starting with the first, and by how many ticks. Lags take each value in turn. */
public record Followers(int oneRiderIn, int minLagTicks, int maxLagTicks, Manner manner) {
    public static final Followers DEFAULT = new Followers(10, 2, 4);

    /** How a follower drives. */
    public enum Manner {
        /** It is exactly where its rider was, from the first tick. */
        SHADOW,
        /** The same, once it has stood just behind its rider's start and let the rider get ahead. */
        STEADY_TAIL,
        /** It starts likewise. Then its lag wanders, it waits at lights of its own, and it takes side streets. */
        WANDERING_TAIL
    }

    public Followers {
        if (oneRiderIn < 1 || minLagTicks < 0 || maxLagTicks < minLagTicks) {
            throw new IllegalArgumentException(
                    "cannot follow one rider in %d by %d to %d ticks".formatted(oneRiderIn, minLagTicks, maxLagTicks));
        }
    }

    public Followers(int oneRiderIn, int minLagTicks, int maxLagTicks) {
        this(oneRiderIn, minLagTicks, maxLagTicks, Manner.SHADOW);
    }

    /** Those that a scenario has unless others are asked for. */
    public static Followers of(Scenario scenario) {
        return scenario == Scenario.TAILS || scenario == Scenario.SHORT_ROUTES
                ? new Followers(10, 20, 45, Manner.WANDERING_TAIL)
                : DEFAULT;
    }

    int lagTicks(int follower) {
        return minLagTicks + follower % (maxLagTicks - minLagTicks + 1);
    }
}
