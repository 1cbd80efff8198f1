package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;

class DeadLettersTest {
    private final List<String> reported = new ArrayList<>();

    private DeadLetters deadLetters(Map<String, String> settings) {
        return new DeadLetters(Records.settings(PositionsSink.definition(), settings), (record, refusal) -> {
            reported.add(refusal.getMessage());
            return CompletableFuture.completedFuture(null);
        });
    }

    @Test
    void withoutToleranceTheyAreRefusedAtTheStart() {
        assertThatThrownBy(() -> deadLetters(Map.of())).hasMessageContaining("errors.tolerance=all");
    }

    @Test
    void theyWaitForSpareTimeButNotWithoutLimit() {
        try (DeadLetters letters = deadLetters(Map.of("errors.tolerance", "all"))) {
            SinkRecord record = Records.of("{}");
            for (int i = 0; i < DeadLetters.MOST_WAITING + 2; i++) {
                letters.add(new DeadLetters.Letter(record, "late", "by " + i));
            }

            letters.write(Duration.ZERO);
            assertThat(reported).containsExactly("late: by 0", "late: by 1");
            assertThat(letters.unwritten().count()).isEqualTo(DeadLetters.MOST_WAITING);

            letters.write(Duration.ofDays(1));
            assertThat(reported).hasSize(DeadLetters.MOST_WAITING + 2);
            assertThat(letters.unwritten()).isEmpty();
        }
    }

    @Test
    void connectWritesThemIfThePluginsSettingsAllowNoProducer() {
        try (DeadLetters letters = deadLetters(Map.of(
                "errors.tolerance",
                "all",
                "errors.deadletterqueue.topic.name",
                "refused",
                Settings.KAFKA + "security.protocol",
                "pigeon"))) {
            letters.add(new DeadLetters.Letter(Records.of("{}"), "late", "by far"));
            letters.write(Duration.ofDays(1));
            assertThat(reported).containsExactly("late: by far");
        }
    }
}
