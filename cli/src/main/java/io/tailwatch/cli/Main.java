package io.tailwatch.cli;

import io.tailwatch.runtime.Build;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

@Command(
        name = "tailwatch",
        description = "Keeps, for every rider, the vehicles whose paths are most like their own.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        versionProvider = Main.Version.class,
        sortOptions = false,
        sortSynopsis = false,
        abbreviateSynopsis = true,
        usageHelpWidth = 100,
        footerHeading = "%nExamples:%n",
        footer = {"  tailwatch demo", "  tailwatch cluster --help"})
public final class Main {
    /** The command ran, and found wrong answers or could not finish. */
    static final int FAILED = 1;

    static final int BAD_INPUT = 2;

    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            GraphCommand.class,
            ClusterCommand.class,
            ServerCommand.class,
            StatusCommand.class,
            RecordCommand.class,
            ReplayCommand.class,
            CheckCommand.class,
            BenchCommand.class,
            StressCommand.class,
            FaultsCommand.class,
            InitCommand.class,
            FoundCommand.class,
            SetZonesCommand.class,
            SetReplicasCommand.class,
            AddServerCommand.class,
            RetireServerCommand.class,
            TokenCommand.class,
            CertificateCommand.class,
            BackupCommand.class,
            SwitchCommand.class,
            ArchiveCommand.class,
            IncidentCommand.class);

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"tailwatch %s, commit %s".formatted(Build.VERSION, Build.COMMIT)};
        }
    }

    private Main() {}

    public static void main(String[] args) {
        System.exit(run(args));
    }

    /** Runs a command and returns its exit code. */
    public static int run(String... args) {
        CommandLine line = new CommandLine(new Main());
        commandsFor(args).forEach(line::addSubcommand);
        return line.setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler((problem, _) -> complain(problem))
                .setExecutionExceptionHandler((failure, _, _) -> FailurePrinter.report(failure))
                .execute(args);
    }

    /** Only the command that is named, if one is, since setting up all of them takes a tenth of a second. */
    private static List<Class<?>> commandsFor(String[] args) {
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> args.length > 0
                        && command.getAnnotation(Command.class).name().equals(args[0]))
                .toList();
        return named.isEmpty() ? COMMANDS : named;
    }

    private static int complain(ParameterException problem) {
        CommandLine command = problem.getCommandLine();
        if (command.getSubcommands().isEmpty()) {
            System.err.printf(
                    "tailwatch: %s (see %s --help)%n",
                    problem.getMessage(), command.getCommandSpec().qualifiedName());
        } else {
            System.err.println("tailwatch: " + problem.getMessage());
            command.usage(System.err);
        }
        return BAD_INPUT;
    }
}
