package io.tailwatch.kafka;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Query;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.jspecify.annotations.Nullable;

/** A connector's settings. */
final class Settings extends AbstractConfig {
    static final String SERVERS = "tailwatch.servers";
    static final String TOKEN = "tailwatch.token";
    static final String CA_FILE = "tailwatch.ca.file";
    static final String KAFKA = "tailwatch.kafka.";
    static final String BROKERS = KAFKA + "bootstrap.servers";
    static final String STATE_TOPIC = "tailwatch.state.topic";
    static final String FEED = "tailwatch.feed";
    static final String FIELD = "tailwatch.field.";
    private static final String TASK = "tailwatch.task";

    /** Connect restarts no task that has failed, so a task outwaits any outage. */
    private static final Duration NEVER = Duration.ofDays(3650);

    Settings(ConfigDef definition, Map<String, String> given) {
        super(definition, given, false);
    }

    /** What every connector has, with a setting for the name of each of these fields. */
    static ConfigDef definition(boolean needsBrokers, String... fields) {
        ConfigDef definition = new ConfigDef()
                .define(
                        SERVERS,
                        ConfigDef.Type.LIST,
                        ConfigDef.NO_DEFAULT_VALUE,
                        Settings::checkServers,
                        Importance.HIGH,
                        "The URLs of the cluster's servers, and of its standby's.")
                .define(TOKEN, ConfigDef.Type.PASSWORD, "", Importance.HIGH, "A token, if the cluster has tokens.")
                .define(
                        CA_FILE,
                        ConfigDef.Type.STRING,
                        "",
                        Importance.HIGH,
                        "The path of the cluster's ca.pem on every worker.")
                .define(
                        BROKERS,
                        ConfigDef.Type.LIST,
                        needsBrokers ? ConfigDef.NO_DEFAULT_VALUE : List.of(),
                        Importance.HIGH,
                        "The brokers of the connector's topics. Any other setting of a Kafka client can follow " + KAFKA
                                + " too.")
                .define(
                        STATE_TOPIC,
                        ConfigDef.Type.STRING,
                        "tailwatch-state",
                        Importance.LOW,
                        "Where 0.6.0 kept ids and rides. It is read once, after the upgrade.");
        for (String field : fields) {
            definition.define(
                    FIELD + field,
                    ConfigDef.Type.STRING,
                    field,
                    new ConfigDef.NonEmptyString(),
                    Importance.MEDIUM,
                    "The field with the " + field + ": a name, a path with dots, $key or $timestamp.");
        }
        return definition;
    }

    static ConfigDef withFeed(ConfigDef definition) {
        return definition.define(
                FEED,
                ConfigDef.Type.STRING,
                "kafka",
                Settings::checkFeed,
                Importance.MEDIUM,
                "The feed that has the rides' queries.");
    }

    private static void checkServers(String name, @Nullable Object urls) {
        try {
            if (urls instanceof List<?> list) {
                var unused = options(list);
            }
        } catch (BadInputException | IllegalArgumentException e) {
            throw new ConfigException(name, urls, e.getMessage());
        }
    }

    private static void checkFeed(String name, @Nullable Object feed) {
        if (!(feed instanceof String text)
                || text.isEmpty()
                || text.getBytes(StandardCharsets.UTF_8).length > Query.MAX_FEED_BYTES) {
            throw new ConfigException(name, feed, "a feed's name has 1 to " + Query.MAX_FEED_BYTES + " bytes");
        }
    }

    private static ClientOptions options(List<?> urls) {
        return ClientOptions.of(
                urls.stream().map(url -> URI.create(url.toString())).toList());
    }

    static List<Map<String, String>> forTasks(Map<String, String> given, int tasks) {
        List<Map<String, String>> all = new ArrayList<>();
        for (int task = 0; task < tasks; task++) {
            Map<String, String> own = new HashMap<>(given);
            own.put(TASK, Integer.toString(task));
            all.add(own);
        }
        return all;
    }

    static String version() {
        return Objects.requireNonNullElse(Settings.class.getPackage().getImplementationVersion(), "unknown");
    }

    TailwatchClient newClient() {
        return new TailwatchClient(clientOptions());
    }

    TailwatchClient newClient(Duration giveUpAfter) {
        return new TailwatchClient(clientOptions().withGiveUpAfter(giveUpAfter));
    }

    ClientOptions clientOptions() {
        String ca = getString(CA_FILE);
        String token = getPassword(TOKEN).value();
        return options(getList(SERVERS))
                .withCredentials(ca.isEmpty() ? null : Path.of(ca), token.isEmpty() ? null : token)
                .withGiveUpAfter(NEVER);
    }

    /** A copy, for one Kafka client. */
    Map<String, Object> kafka() {
        return new HashMap<>(originalsWithPrefix(KAFKA));
    }

    RecordField field(String name) {
        return new RecordField(getString(FIELD + name));
    }

    /** One of Connect's own settings for the connector, or empty. */
    String ofConnect(String name) {
        return Objects.toString(originals().get(name), "").strip();
    }

    String connector() {
        return String.valueOf(originals().get("name"));
    }

    String task() {
        return String.valueOf(originals().get(TASK));
    }
}
