package io.tailwatch.cli;

import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.disk.PrivateFiles;
import io.tailwatch.tools.ClusterFolder;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "token",
        description =
                "Changes the tokens in a cluster's folder, and says which servers have loaded them. None restarts.",
        footer = {
            "  tailwatch token add --cluster marrow --name desk --rights watch,vehicles",
            "  tailwatch token rotate --cluster marrow --name desk    # then give clients the new secret, and",
            "  tailwatch token remove --cluster marrow --name desk.old"
        })
final class TokenCommand {
    static final String OLD = ".old";
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,49}");

    @Command(
            description = "Lists the tokens, without their secrets. Exits with 1 if a server has others.",
            footer = "  tailwatch token list --cluster marrow")
    int list(@Mixin FolderOption cluster) throws IOException, InterruptedException {
        Tokens tokens = read(cluster.folder());
        for (Tokens.Token token : tokens.tokens()) {
            System.out.printf(
                    "%-24s %s%n",
                    token.name(),
                    token.rights().stream().map(Tokens.Right::label).collect(Collectors.joining(",")));
        }
        return new Rollout(cluster.folder(), List.of()).report("tokens.json", Rollout.hasTokens(tokens))
                ? 0
                : Main.FAILED;
    }

    @Command(
            description = "Adds a token, and prints its secret on the first line.",
            footer = "  tailwatch token add --cluster marrow --name desk --rights watch,vehicles")
    void add(
            @Mixin FolderOption cluster,
            @Option(names = "--name", paramLabel = "NAME", required = true, description = "For the audit log.")
                    String name,
            @Option(
                            names = "--rights",
                            paramLabel = "RIGHT",
                            split = ",",
                            required = true,
                            description = "Any of positions, query, watch, vehicles, export, metrics and admin.")
                    List<Tokens.Right> rights)
            throws IOException, InterruptedException {
        if (!NAME.matcher(name).matches()) {
            throw new BadInputException("--name must be up to 50 letters, digits, dots, dashes or underscores");
        }
        Tokens.Token added =
                Tokens.Token.generate(name, rights.stream().distinct().toList());
        edit(cluster.folder(), Optional.of(added.secret()), tokens -> {
            requireFree(tokens, name, "");
            return tokens.with(
                    Stream.concat(tokens.tokens().stream(), Stream.of(added)).toList());
        });
    }

    @Command(
            description =
                    "Gives a token a new secret, and prints it. The old one works on, as NAME.old, until it is removed.",
            footer = "  tailwatch token rotate --cluster marrow --name desk")
    void rotate(
            @Mixin FolderOption cluster,
            @Option(names = "--name", paramLabel = "NAME", required = true, description = "The token.") String name)
            throws IOException, InterruptedException {
        Tokens.Token old = find(read(cluster.folder()), name);
        Tokens.Token fresh = Tokens.Token.generate(name, old.rights());
        edit(cluster.folder(), Optional.of(fresh.secret()), tokens -> {
            requireFree(tokens, name + OLD, ": remove it first, once no client uses it");
            List<Tokens.Token> all = new ArrayList<>(tokens.tokens());
            all.set(all.indexOf(old), fresh);
            all.add(new Tokens.Token(name + OLD, old.secret(), old.rights()));
            return tokens.with(all);
        });
    }

    @Command(
            description = "Removes a token. That ends its streams, and those of the phones' tokens that it gave out.",
            footer = "  tailwatch token remove --cluster marrow --name desk.old")
    void remove(
            @Mixin FolderOption cluster,
            @Option(names = "--name", paramLabel = "NAME", required = true, description = "The token.") String name)
            throws IOException, InterruptedException {
        edit(cluster.folder(), Optional.empty(), tokens -> {
            find(tokens, name);
            return tokens.with(tokens.tokens().stream()
                    .filter(token -> !name.equals(token.name()))
                    .toList());
        });
    }

    @Command(
            description =
                    "Gives a new cluster an old one's tokens in place of its own, so that phones' tokens work on both.",
            footer = "  tailwatch token copy --from marrow --to marrow-2")
    void copy(
            @Option(names = "--from", paramLabel = "DIR", required = true, description = "The old cluster's folder.")
                    Path from,
            @Option(names = "--to", paramLabel = "DIR", required = true, description = "The new cluster's folder.")
                    Path to)
            throws IOException, InterruptedException {
        ClusterFolder old = new ClusterFolder(from);
        Tokens copied = read(old);
        String signingId = copied.signingId(old.config().clusterId());
        edit(new ClusterFolder(to), Optional.empty(), _ -> new Tokens(copied.format(), copied.tokens(), signingId));
    }

    /** The lock keeps two commands from each undoing the other's change. */
    private static void edit(ClusterFolder folder, Optional<String> secret, UnaryOperator<Tokens> change)
            throws IOException, InterruptedException {
        read(folder);
        Tokens before;
        Tokens after;
        try (FileChannel lock = FileChannel.open(
                        folder.path().resolve("tokens.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = lock.lock()) {
            before = read(folder);
            after = change.apply(before);
            PrivateFiles.replace(folder.tokensFile(), after.toJson());
        }
        secret.ifPresent(System.out::println);
        new Rollout(folder, before.tokens()).report("tokens.json", Rollout.hasTokens(after));
    }

    private static Tokens read(ClusterFolder folder) throws IOException {
        folder.config();
        if (!Files.exists(folder.tokensFile())) {
            throw new BadInputException(folder.path() + " has no tokens.json: only a cluster made by init has tokens");
        }
        return Tokens.read(folder.tokensFile());
    }

    private static Tokens.Token find(Tokens tokens, String name) {
        return tokens.tokens().stream()
                .filter(token -> name.equals(token.name()))
                .findFirst()
                .orElseThrow(() -> new BadInputException("there is no token '%s'; there are %s"
                        .formatted(
                                name,
                                tokens.tokens().stream().map(Tokens.Token::name).toList())));
    }

    private static void requireFree(Tokens tokens, String name, String advice) {
        if (tokens.tokens().stream().anyMatch(token -> name.equals(token.name()))) {
            throw new BadInputException("there is already a token '" + name + "'" + advice);
        }
    }
}
