package io.tailwatch.simulation.world;

/** A machine, which outlasts its server's processes, and whatever is wrong with it just now. */
public final class Host {
    public final World world;
    public final int id;
    final int cores;

    /** How far its wall clock is out when it counts as right. */
    final double skewMillis;

    public boolean powered = true;

    /** A server reads it when it starts. */
    public long heapBytes = 4L << 30;

    public boolean diskFull;
    public double clockErrorMillis;

    /** The longest that any thread may wait for a core. */
    public double slownessMillis;

    /** The longest that a replica may take to apply what it knows to be committed. */
    public double applyLagMillis;

    /** How many faults keep it from hearing news of the control log. */
    public int staleViews;

    /** How many faults make its disk fail. */
    public int diskErrors;

    /** How many times as long as usual matching takes. */
    public double overload = 1;

    /** The share of its cores that its server gets. */
    public double coreShare = 1;

    private double syncMillis;
    private long slowDiskSince;
    private Jvm jvm;

    public Host(World world, int id) {
        this.world = world;
        this.id = id;
        cores = world.random().nextInt(1, 5);
        skewMillis = world.between(-40, 40);
    }

    /** How long a sync takes on top of the usual time. A disk that hangs takes for ever, until this is set again. */
    public void setSyncMillis(double millis) {
        syncMillis = millis;
        slowDiskSince = world.millis();
    }

    public double syncMillis() {
        return syncMillis;
    }

    /** How long the write under way has waited, if one has followed another since the disk became slow. */
    public long diskWaitMillis() {
        return syncMillis == 0 ? 0 : (long) ((double) (world.millis() - slowDiskSince) % syncMillis);
    }

    public Jvm launch() {
        powered = true;
        jvm = new Jvm(this);
        return jvm;
    }

    /** The newest process, which may have ended; null before the first. */
    public Jvm jvm() {
        return jvm;
    }

    public boolean isRunning() {
        return jvm != null && jvm.isAlive();
    }

    public boolean isAwake() {
        return jvm != null && jvm.isAwake();
    }
}
