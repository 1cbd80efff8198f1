package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WaitReasonsTest {
    @Test
    void aLongWaitNamesEachProblemOnce() {
        var nanos = new AtomicLong();
        List<String> said = new ArrayList<>();
        var reasons = new WaitReasons(nanos::get, said::add);
        ObjectNode status = JsonNodeFactory.instance.objectNode();
        status.putArray("problems").add("server 3 is down");

        reasons.tell(status);
        assertThat(said).isEmpty();
        for (int pause = 0; pause < 3; pause++) {
            nanos.addAndGet(WaitReasons.PAUSE.toNanos());
            reasons.tell(status);
        }
        assertThat(said).containsExactly("Still waiting: server 3 is down");
    }
}
