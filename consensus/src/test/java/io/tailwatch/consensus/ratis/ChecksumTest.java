package io.tailwatch.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.zip.Checksum;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.PureJavaCrc32C;
import org.junit.jupiter.api.Test;

class ChecksumTest {
    @Test
    void ourChecksumHidesThatOfRatisAndEqualsIt() throws Exception {
        URL ratis = JavaUtils.class.getProtectionDomain().getCodeSource().getLocation();
        assertThat(PureJavaCrc32C.class.getProtectionDomain().getCodeSource().getLocation())
                .isNotEqualTo(ratis);
        try (var loader = new URLClassLoader(new URL[] {ratis}, ClassLoader.getPlatformClassLoader())) {
            var theirs = (Checksum) loader.loadClass(PureJavaCrc32C.class.getName())
                    .getConstructor()
                    .newInstance();
            var ours = new PureJavaCrc32C();
            var random = new SplittableRandom(1);
            for (int length = 0; length < 300; length++) {
                byte[] bytes = new byte[length];
                random.nextBytes(bytes);
                ByteBuffer buffer = ByteBuffer.wrap(bytes);
                for (Checksum sum : new Checksum[] {ours, theirs}) {
                    sum.reset();
                    sum.update(buffer);
                    sum.update(bytes, length / 3, length / 2);
                }
                assertThat(buffer.position()).isZero();
                assertThat(ours.getValue()).isEqualTo(theirs.getValue());
            }
        }
    }
}
