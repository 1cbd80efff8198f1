package io.tailwatch.server.drain;

import io.tailwatch.runtime.MachineTime;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;

/** Whether this server's host takes far more of its time than the others' hosts do. On busy machines all wakes are late, and only the kernel can tell. */
final class StolenTime {
    private static final String SUBJECT = "stolen";
    private static final long READ_EVERY_MILLIS = 500;
    private static final int KEPT = 5;
    private static final int MORE_BY = 2;

    /** Of all its time, since an idle machine loses much of its busy time in waking. */
    private static final int LEAST_TENTHS = 3;

    private final Liveness liveness;
    private final Supplier<MachineTime> machine;
    private final Supplier<List<Integer>> teammates;
    private final Deque<MachineTime> readings = new ArrayDeque<>();
    private long readMillis;
    private boolean excessive;

    /** @param teammates none while there is one team. On equal hosts the busier servers lose more, and those of a smaller team are busier. */
    StolenTime(Liveness liveness, Supplier<MachineTime> machine, Supplier<List<Integer>> teammates) {
        this.teammates = teammates;
        this.liveness = liveness;
        this.machine = machine;
    }

    /** Called many times a second. */
    void review() {
        if (Math.abs(liveness.nowMillis() - readMillis) < READ_EVERY_MILLIS) {
            return;
        }
        readMillis = liveness.nowMillis();
        readings.addLast(machine.get());
        if (readings.size() < KEPT) {
            return;
        }
        MachineTime first = readings.removeFirst();
        MachineTime last = readings.getLast();
        int tenths = Math.clamp(10 * (last.stolen() - first.stolen()) / Math.max(1, last.all() - first.all()), 0, 10);
        liveness.gossip(SUBJECT, new byte[] {(byte) tenths});
        int usual = Math.max(
                medianTenths(liveness.members().stream().map(Member::id).toList())
                        .orElse(10),
                medianTenths(teammates.get()).orElse(0));
        excessive = tenths >= LEAST_TENTHS && tenths >= MORE_BY * (usual + 1);
    }

    boolean isExcessive() {
        return excessive;
    }

    private OptionalInt medianTenths(List<Integer> servers) {
        int[] all = servers.stream()
                .flatMap(server -> liveness.announced(server, SUBJECT).stream())
                .mapToInt(told -> told[0])
                .sorted()
                .toArray();
        return all.length == 0 ? OptionalInt.empty() : OptionalInt.of(all[all.length / 2]);
    }
}
