package io.tailwatch.cli;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tailwatch.gateway.http.ArchiveGateway;
import io.tailwatch.gateway.http.cases.CaseRoute;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Hosts;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.tools.archive.Archive;
import io.tailwatch.tools.archive.Archiver;
import io.tailwatch.transport.ListenAddress;
import io.tailwatch.transport.tls.CertificateFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How an archive serves its cases and metrics. */
final class ServeOptions {
    @Option(
            names = "--serve",
            paramLabel = "HOST:PORT",
            required = true,
            description = "Where to listen. Beyond loopback it needs --cert and --key.")
    private String address;

    @Option(
            names = "--graph",
            paramLabel = "DIR",
            required = true,
            description = "The cluster's graph. After a switch to another, give both, the newer last.")
    private List<Path> graphs;

    @Option(
            names = "--tokens",
            paramLabel = "FILE",
            required = true,
            description = "Who may ask. If it is missing, it is made with the tokens agent and metrics.")
    private Path tokens;

    @Option(names = "--cert", paramLabel = "FILE", description = "A certificate chain in PEM, for HTTPS.")
    private @Nullable Path cert;

    @Option(names = "--key", paramLabel = "FILE", description = "Its private key.")
    private @Nullable Path key;

    /** Runs the archiver, and serves until that ends. */
    void during(Archiver archiver, Archive archive) throws IOException, InterruptedException {
        Hosts.Address at = Hosts.parse(address)
                .filter(parsed -> parsed.port() >= 0 && parsed.port() <= 65_535)
                .orElseThrow(() -> new BadInputException("--serve must be a host and port such as 127.0.0.1:7500, not '"
                        + address + "'" + Hosts.bracketsHint(address)));
        if ((cert == null) != (key == null)) {
            throw new BadInputException("give both --cert and --key, or neither");
        }
        var parts = new ArchiveGateway.Parts(
                new InetSocketAddress(ListenAddress.resolve(at.host()), at.port()),
                cert == null || key == null ? null : new CertificateFiles(cert, key),
                tokens,
                archive.path(),
                archiver::knowsTime,
                RoadIndexes.openGraph(graphs.getLast()),
                graphs.getLast(),
                new CaseProcess(archive, graphs),
                meters(archiver, archive));
        DurableFiles.createFolder(archive.path());
        if (Files.notExists(tokens)) {
            Tokens.create(
                    tokens,
                    List.of(
                            Tokens.Token.generate("agent", CaseRoute.RIGHTS),
                            Tokens.Token.generate("metrics", List.of(Tokens.Right.METRICS))));
            System.out.println("Wrote the tokens agent and metrics in " + tokens);
        }
        try (var gateway = ArchiveGateway.start(parts)) {
            System.out.printf(
                    "Serving cases at %s://%s:%d/%n",
                    cert == null ? "http" : "https", Hosts.inUrl(at.host()), gateway.port());
            archiver.run();
        }
    }

    private static PrometheusMeterRegistry meters(Archiver archiver, Archive archive) {
        var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        FunctionCounter.builder(
                        "tailwatch.archive.positions",
                        archiver,
                        it -> it.progress().positions())
                .description("Positions written")
                .register(registry);
        FunctionCounter.builder(
                        "tailwatch.archive.written.bytes",
                        archiver,
                        it -> it.progress().bytes())
                .description("Bytes that those took")
                .register(registry);
        Gauge.builder(
                        "tailwatch.archive.silent.seconds",
                        () -> archiver.progress().silentSeconds())
                .description("Since it last wrote a newer tick, or else since it started")
                .register(registry);
        Gauge.builder(
                        "tailwatch.archive.since.gap.seconds",
                        () -> archiver.progress().sinceGapSeconds())
                .description("Since it last reported ticks as missed for good")
                .register(registry);
        Gauge.builder("tailwatch.archive.free.bytes", archive.path().toFile()::getUsableSpace)
                .description("Room on the archive's volume")
                .register(registry);
        return registry;
    }
}
