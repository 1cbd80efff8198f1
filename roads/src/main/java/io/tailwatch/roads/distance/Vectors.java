package io.tailwatch.roads.distance;

/** Whether this JVM runs the Vector API's loops, or their scalar twins. */
public final class Vectors {
    /** The launcher sets the property when it puts the API on the boot class path, as the ahead-of-time cache needs. */
    public static final boolean AVAILABLE =
            ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
                    || Boolean.getBoolean("tailwatch.vectors");

    private Vectors() {}
}
