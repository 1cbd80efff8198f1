package io.tailwatch.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageCacheTest {
    @Test
    void aSyncedFileLeavesMemoryAndKeepsItsBytes(@TempDir Path folder) throws IOException {
        assumeTrue(Files.getFileStore(folder).type().matches("ext4|xfs"));
        byte[] bytes = "position".repeat(100_000).getBytes(StandardCharsets.UTF_8);
        Path file = Files.write(folder.resolve("segment"), bytes);
        DurableFiles.sync(file);
        try (FileChannel channel = FileChannel.open(file)) {
            var mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, bytes.length);
            assertThat(mapped.isLoaded()).isTrue();
            PageCache.drop(file);
            assertThat(mapped.isLoaded()).isFalse();
        }
        assertThat(file).hasBinaryContent(bytes);
        PageCache.drop(folder.resolve("purged meanwhile"));
    }
}
