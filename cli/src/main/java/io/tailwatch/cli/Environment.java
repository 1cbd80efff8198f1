package io.tailwatch.cli;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Takes an option that is not given from its environment variable. An empty one counts as absent. */
final class Environment implements IDefaultValueProvider {
    static final String HELP = "An option that is not given is read from TAILWATCH_ and its name in capitals.";

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        // An image may well set TAILWATCH_VERSION for its own use.
        if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
            return null;
        }
        String name = option.longestName().substring("--".length()).replace('-', '_');
        return variable("TAILWATCH_" + name.toUpperCase(Locale.ROOT));
    }

    /** Without the line end that a file or a YAML block leaves after it. */
    static @Nullable String variable(String name) {
        String value = System.getenv(name);
        return value == null || value.isBlank() ? null : value.strip();
    }
}
