package io.tailwatch.kafka;

import static io.tailwatch.kafka.StateTopic.await;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicListing;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sees to it that the state topic is there, with its settings. Thread-safe. */
final class StateTopicSetup {
    private static final Logger LOG = LoggerFactory.getLogger(StateTopicSetup.class);
    private static final int MOST_REPLICAS = 3;
    private static final Map<String, String> SETTINGS = Map.of(
            "cleanup.policy",
            "compact,delete",
            // Brokers refuse a writer's own time if it is over an hour ahead.
            "message.timestamp.type",
            "LogAppendTime",
            "retention.ms",
            Long.toString(StateTopic.RETENTION.toMillis()));

    private final String topic;
    private volatile @Nullable Uuid firstId;

    StateTopicSetup(String topic) {
        this.topic = topic;
    }

    /** The topic that a task finds at its start is never changed, since a wrong name may be that of the user's own data. */
    void ensure(Admin brokers, long untilNanos) throws ExecutionException, InterruptedException, TimeoutException {
        TopicListing found =
                await(brokers.listTopics().namesToListings(), untilNanos).get(topic);
        Uuid id = found == null ? create(brokers, untilNanos) : found.topicId();
        if (firstId == null) {
            firstId = id;
        } else if (!id.equals(firstId)) {
            configureIfBare(brokers, untilNanos);
        }
    }

    private Uuid create(Admin brokers, long untilNanos)
            throws ExecutionException, InterruptedException, TimeoutException {
        // The brokers' own default is one.
        int replicas = Math.min(
                MOST_REPLICAS,
                await(brokers.describeCluster().nodes(), untilNanos).size());
        try {
            NewTopic wanted = new NewTopic(topic, 1, (short) Math.max(1, replicas)).configs(SETTINGS);
            await(brokers.createTopics(List.of(wanted)).all(), untilNanos);
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof TopicExistsException)) {
                throw e;
            }
        }
        // It is no topic of the user's, so any id that is seen later may count as new.
        return Uuid.randomUuid();
    }

    /** Once it is deleted, a producer's next request has most brokers make it with their defaults, which may keep it for an hour. */
    private void configureIfBare(Admin brokers, long untilNanos)
            throws ExecutionException, InterruptedException, TimeoutException {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try {
            Config config = await(
                    Objects.requireNonNull(
                            brokers.describeConfigs(List.of(resource)).values().get(resource)),
                    untilNanos);
            if (config.entries().stream()
                    .noneMatch(entry -> entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)) {
                List<AlterConfigOp> changes = SETTINGS.entrySet().stream()
                        .map(one -> new AlterConfigOp(
                                new ConfigEntry(one.getKey(), one.getValue()), AlterConfigOp.OpType.SET))
                        .toList();
                await(brokers.incrementalAlterConfigs(Map.of(resource, changes)).all(), untilNanos);
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RetriableException) {
                throw e;
            }
            LOG.warn("The topic {} may have been made anew. See that it has {}: {}", topic, SETTINGS, e.getMessage());
        }
    }
}
