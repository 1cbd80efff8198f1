package io.tailwatch.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.roads.csv.PackedFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassPathTest {
    @Test
    void theBaselinesLibrariesDisplaceNoneThatTheProductReadsFilesWith(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("nodes.csv.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write('x');
        }
        try (InputStream in = PackedFiles.open(file)) {
            assertThat(in).hasContent("x");
        }
    }
}
