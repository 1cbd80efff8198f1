package io.tailwatch.control;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A voter's replica and its server's view apply each command at about the same time, and the later takes the other's outcome.
 * Outcomes are held weakly, so this keeps no old table in memory. Thread-safe.
 */
final class SharedTransitions {
    private static final int REMEMBERED = 32;

    private static final class Shared {
        final ControlState from;
        final byte[] command;
        private Transition.@Nullable Outcome outcome;

        Shared(ControlState from, byte[] command) {
            this.from = from;
            this.command = command;
        }

        /** A thread waits only for work that it would have done itself. */
        synchronized Transition.Outcome outcome() {
            if (outcome == null) {
                outcome = Transition.apply(from, command);
            }
            return outcome;
        }
    }

    private final Deque<WeakReference<Shared>> recent = new ArrayDeque<>();

    Transition.Outcome apply(ControlState state, byte[] command) {
        return find(state, command).outcome();
    }

    @SuppressWarnings("ReferenceEquality")
    private synchronized Shared find(ControlState state, byte[] command) {
        for (WeakReference<Shared> kept : recent) {
            Shared known = kept.get();
            if (known != null && known.from == state && Arrays.equals(known.command, command)) {
                return known;
            }
        }
        Shared made = new Shared(state, command);
        recent.addFirst(new WeakReference<>(made));
        if (recent.size() > REMEMBERED) {
            recent.removeLast();
        }
        return made;
    }
}
