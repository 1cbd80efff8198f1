package io.tailwatch.transport.links;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacingTest {
    /** A socket with Cubic, 30 ms from its peer. */
    private static final class Socket extends DefaultChannelConfig {
        final ByteBuffer info =
                ByteBuffer.allocate(256).order(ByteOrder.nativeOrder()).putInt(Pacing.LEAST_ROUND_TRIP_MICROS, 30_000);
        final List<String> algorithms = new ArrayList<>(List.of("cubic"));
        boolean allowsBbr = true;

        Socket() {
            super(new EmbeddedChannel());
        }

        @Override
        @SuppressWarnings("unchecked")
        public <T> T getOption(ChannelOption<T> option) {
            return (T) info.duplicate();
        }

        @Override
        public <T> boolean setOption(ChannelOption<T> option, T value) {
            String name = US_ASCII.decode((ByteBuffer) value).toString().trim();
            if (name.equals("bbr") && !allowsBbr) {
                throw new ChannelException("Operation not permitted");
            }
            if (!name.equals(algorithms.getLast())) {
                algorithms.add(name);
            }
            return true;
        }
    }

    private final Socket socket = new Socket();
    private long nanos;
    private final Pacing pacing = new Pacing(socket, () -> nanos);

    private void writeLater() {
        nanos += Pacing.REVIEW_NANOS;
        pacing.beforeWrite();
    }

    @Test
    void aLongLinkGetsANewBbrNowAndThen() {
        writeLater();
        assertThat(socket.algorithms).endsWith("bbr");
        int changes = socket.algorithms.size();

        pacing.beforeWrite();
        assertThat(socket.algorithms).hasSize(changes);

        writeLater();
        assertThat(socket.algorithms).hasSize(changes + 2).endsWith("reno", "bbr");
    }

    @Test
    void aFullOrRecoveringLinkKeepsWhatItHasLearntUntilThatIsOver() {
        socket.info.putInt(Pacing.UNSENT_BYTES, 1);
        writeLater();
        socket.info.putInt(Pacing.UNSENT_BYTES, 0).put(Pacing.RECOVERY_STATE, (byte) 3);
        writeLater();
        assertThat(socket.algorithms).containsExactly("cubic");

        socket.info.put(Pacing.RECOVERY_STATE, (byte) 0);
        pacing.beforeWrite();
        assertThat(socket.algorithms).endsWith("bbr");
    }

    @Test
    void aLinkThatLosesMuchIsNotPushedUntilItHasMadeUpForIt() {
        socket.info.putInt(Pacing.SENT_PACKETS, 1_000).putInt(Pacing.REPEATED_PACKETS, 100);
        writeLater();
        assertThat(socket.algorithms).containsExactly("cubic");

        socket.info.putInt(Pacing.SENT_PACKETS, 10_000);
        writeLater();
        assertThat(socket.algorithms).endsWith("bbr");
        int changes = socket.algorithms.size();

        socket.info.putInt(Pacing.SENT_PACKETS, 10_100).putInt(Pacing.REPEATED_PACKETS, 150);
        writeLater();
        assertThat(socket.algorithms).hasSize(changes);
    }

    @Test
    void aShortLinkIsLeftAlone() {
        socket.info.putInt(Pacing.LEAST_ROUND_TRIP_MICROS, 2_000);
        writeLater();
        assertThat(socket.algorithms).containsExactly("cubic");
    }

    @Test
    void whereBbrIsNotAllowedTheLinkKeepsItsAlgorithm() {
        socket.allowsBbr = false;
        writeLater();
        assertThat(socket.algorithms).containsExactly("cubic");
    }
}
