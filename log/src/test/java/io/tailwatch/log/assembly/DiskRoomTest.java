package io.tailwatch.log.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.transport.DiskRoom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DiskRoomTest {
    private final SimulatedLog cluster = new SimulatedLog(1, 3, 6, Schedule.WALL);

    private DiskRoom roomWith(long freeMegabytes, long scratchMegabytes) {
        cluster.servers.get(1).freeBytes = freeMegabytes << 20;
        cluster.servers.get(1).scratchBytes = scratchMegabytes << 20;
        cluster.advance(500);
        return DiskRoom.of(cluster.servers.getFirst(), 1);
    }

    @Test
    void aDiskWithoutRoomForOneMoreReplicaIsAProblemEverywhere() {
        assertThat(roomWith(2000, 100)).isEqualTo(DiskRoom.ENOUGH);
        assertThat(cluster.log(0).problems()).isEmpty();

        assertThat(roomWith(2000, 1000)).isEqualTo(DiskRoom.TIGHT);
        assertThat(cluster.log(0).problems()).singleElement().asString().contains("server 1 has too little free disk");
        assertThat(cluster.log(1).isShortOfDisk()).isFalse();
    }

    @Test
    void replicasThatAreStillGrowingCountAsTheyWillBe() {
        cluster.servers.get(1).freeBytes = 4000L << 20;
        cluster.servers.get(1).scratchBytesACopy = 3 << 20;
        long[] vehicles = LongStream.range(0, 100).toArray();
        for (int tick = 0; tick < 15; tick++) {
            cluster.await(cluster.log(0).save(cluster.tick(), vehicles, new long[vehicles.length]));
            cluster.advance(1_000);
        }
        assertThat(DiskRoom.of(cluster.servers.getFirst(), 1)).isEqualTo(DiskRoom.TIGHT);

        cluster.advance(30_000);
        assertThat(DiskRoom.of(cluster.servers.getFirst(), 1)).isEqualTo(DiskRoom.ENOUGH);
    }

    @Test
    void theReserveGrowsWithTheLoad() {
        assertThat(roomWith(500, 10)).isEqualTo(DiskRoom.ENOUGH);
        assertThat(roomWith(500, 1000)).isEqualTo(DiskRoom.SHORT);
    }
}
