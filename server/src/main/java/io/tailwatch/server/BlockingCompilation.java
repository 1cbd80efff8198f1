package io.tailwatch.server;

import io.tailwatch.runtime.DiagnosticCommands;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Has a restarted server's threads wait for the compilers. On full cores they would otherwise spend those cores in the
 * interpreter, and starve the compilers. A warm server must not wait, since each recompilation would stop a search.
 * See journal/waiting-for-the-compilers.md.
 */
final class BlockingCompilation {
    /** The launcher sets it to the file of directives. */
    private static final String PROPERTY = "tailwatch.compilerDirectives";

    /** Real paths take so long to have the search compiled. */
    static final Duration UNDER_LOAD = Duration.ofSeconds(15);

    private static final Pattern ADDED = Pattern.compile("(\\d+) compiler directives added");

    private BlockingCompilation() {}

    /** @param realWork whether that is what has ended the warm-up */
    static void untilWarm(Platform platform, CompletableFuture<?> warmUp, BooleanSupplier realWork) {
        String file = System.getProperty(PROPERTY);
        if (file != null) {
            untilWarm(file, platform.newDiskLoop("directives"), warmUp, realWork);
        }
    }

    static void untilWarm(String file, Loop loop, CompletableFuture<?> warmUp, BooleanSupplier realWork) {
        loop.execute(() -> {
            int added = add(file);
            loop.when(
                    warmUp,
                    (_, _) -> loop.after(realWork.getAsBoolean() ? UNDER_LOAD : Duration.ZERO, () -> remove(added)));
        });
    }

    private static int add(String file) {
        Matcher added = ADDED.matcher(DiagnosticCommands.run("compilerDirectivesAdd", '"' + file + '"'));
        return added.find() ? Integer.parseInt(added.group(1)) : 0;
    }

    /** They are a stack, with any of the operator's beneath. */
    private static void remove(int count) {
        for (int i = 0; i < count; i++) {
            DiagnosticCommands.run("compilerDirectivesRemove");
        }
    }
}
