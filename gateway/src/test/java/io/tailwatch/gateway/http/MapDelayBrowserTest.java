package io.tailwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.roads.Point;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** With a close delay of 30 s, each result is of half a minute ago. */
@EnabledIfSystemProperty(named = "browser", matches = "true")
class MapDelayBrowserTest extends MapInBrowser {
    private static final int DELAY_TICKS = 30;

    @BeforeEach
    void watchARide() {
        api = new TestGateway(new Schedule(false, 1000, DELAY_TICKS * 1000));
        prepare(api);
        watch("/?query=7");
    }

    private void publishWithRiderHeard(int ticksAgo, int silentTicks) {
        synchronized (api.cluster) {
            api.cluster.saved.get(5L).putAll(Map.of(tick + 1 + DELAY_TICKS - ticksAgo, Point.of(1, 50)));
        }
        publish(Status.EXACT, silentTicks, 8);
    }

    @Test
    void aRiderWhoReportsIsGreenWithTheListsAge() {
        publishWithRiderHeard(2, 0);

        awaitText("[data-state=exact] #headline", "Exact, as of 30 s ago");
        assertThat(text("explanation")).contains("rider last seen 2 s ago");
    }

    @Test
    void aSilenceThatNoResultHasYetIsNotGreen() {
        publishWithRiderHeard(20, 0);

        awaitText("[data-state=unseen] #headline", "No position known for 20 s");
        assertThat(text("explanation")).contains("as of 30 s ago", "not an all-clear");
        screenshot("close-delay");
    }

    @Test
    void theAlarmCountsTheDelayToo() {
        publish(Status.EXACT, 4, 8);

        awaitText("#headline", "RIDER SILENT for 34 s");
        assertThat(text("explanation")).contains("confirmed only until");
    }
}
