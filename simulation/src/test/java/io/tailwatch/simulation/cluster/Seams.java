package io.tailwatch.simulation.cluster;

import io.tailwatch.simulation.world.Jvm;

/** Can put something between a server's real code and each part that it is given or gives, to plant a bug there. */
public interface Seams {
    Seams PLAIN = (_, _, part) -> part;

    Object wrap(Jvm jvm, Class<?> kind, Object part);

    default <T> T around(Jvm jvm, Class<T> kind, T part) {
        return kind.cast(wrap(jvm, kind, part));
    }
}
