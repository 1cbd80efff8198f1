package io.tailwatch.simulation;

import io.tailwatch.control.steering.RegionLoad;
import io.tailwatch.simulation.cluster.Seams;
import io.tailwatch.transport.Liveness;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;

/** Keeps a cluster one team, as a full one is: no region says that it has time to spare. A second team would hide what a fault costs the first. */
final class OneTeam {
    private OneTeam() {}

    static Seams beside(Seams seams) {
        return (jvm, kind, part) -> {
            Object real = seams.wrap(jvm, kind, part);
            return kind == Liveness.class ? withoutLoad(real) : real;
        };
    }

    private static Object withoutLoad(Object liveness) {
        return Proxy.newProxyInstance(
                Liveness.class.getClassLoader(), new Class<?>[] {Liveness.class}, (_, method, arguments) -> {
                    try {
                        return method.getName().equals("gossip") && arguments[0].equals(RegionLoad.SUBJECT)
                                ? null
                                : method.invoke(liveness, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
