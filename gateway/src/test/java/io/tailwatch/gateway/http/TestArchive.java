package io.tailwatch.gateway.http;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tailwatch.gateway.http.cases.CaseRoute;
import io.tailwatch.gateway.http.cases.CaseSource;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.transport.tls.CertificateFiles;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An archive's gateway on loopback, with the given cases. */
final class TestArchive implements AutoCloseable {
    final Tokens.Token agent = Tokens.Token.generate("agent", CaseRoute.RIGHTS);
    final Tokens.Token watcher = Tokens.Token.generate("watcher", List.of(Right.WATCH));
    final Tokens.Token metrics = Tokens.Token.generate("metrics", List.of(Right.METRICS));
    final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    final Path tokensFile;
    final Path auditFolder;
    volatile boolean knowsTime;
    private final ArchiveGateway gateway;

    TestArchive(Path folder, CaseSource cases) {
        this(folder, cases, null);
    }

    TestArchive(Path folder, CaseSource cases, @Nullable CertificateFiles certificate) {
        tokensFile = folder.resolve("tokens.json");
        auditFolder = folder.resolve("audit");
        Tokens.create(tokensFile, List.of(agent, watcher, metrics));
        gateway = ArchiveGateway.start(new ArchiveGateway.Parts(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                certificate,
                tokensFile,
                folder,
                () -> knowsTime,
                TestGateway.TWO_ROADS.graph(),
                folder,
                cases,
                registry));
    }

    URI uri(String target) {
        return URI.create("http://127.0.0.1:" + gateway.port() + target);
    }

    @Override
    public void close() {
        gateway.close();
    }
}
