package io.tailwatch.kafka;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.KafkaException;

/**
 * Watches for the brokers to abort a source's transaction, as they do when its topic is away for a minute. Connect then fails the task,
 * and leaves it so. See journal/bugs/kafka/kafka-transaction-expired.md.
 */
final class AbortedTransactions implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(3);

    private final Settings settings;
    private final Runnable onAbort;
    private final Outage outage = new Outage("the brokers to list transactions, without which a failed task stays so");
    private final Set<String> told = new HashSet<>();
    private final Thread thread = new Thread(this::watch, "tailwatch-transactions");

    AbortedTransactions(Settings settings, Runnable onAbort) {
        this.settings = settings;
        this.onAbort = onAbort;
        thread.setDaemon(true);
        thread.start();
    }

    private void watch() {
        try {
            while (true) {
                Thread.sleep(PERIOD.toMillis());
                try {
                    watchThrough(Admin.create(settings.kafka()));
                } catch (ExecutionException | KafkaException e) {
                    outage.note(e.toString());
                }
            }
        } catch (InterruptedException closed) {
            // The connector has stopped.
        }
    }

    private void watchThrough(Admin admin) throws ExecutionException, InterruptedException {
        try {
            for (Set<String> before = Set.of(); ; Thread.sleep(PERIOD.toMillis())) {
                Set<String> aborted = aborted(admin);
                told.retainAll(aborted);
                // A task that starts aborts its predecessor's too, but goes on at once.
                if (told.addAll(aborted.stream().filter(before::contains).toList())) {
                    onAbort.run();
                }
                before = aborted;
            }
        } finally {
            admin.close(Duration.ZERO);
        }
    }

    /** Each with its producer's epoch, which tells one abort from the next. Connect puts its own group's name before the connector's. */
    private Set<String> aborted(Admin admin) throws ExecutionException, InterruptedException {
        List<String> ids = admin
                .listTransactions(new ListTransactionsOptions().filterStates(Set.of(TransactionState.COMPLETE_ABORT)))
                .all()
                .get()
                .stream()
                .map(TransactionListing::transactionalId)
                .filter(id -> id.endsWith("-" + settings.connector() + "-0"))
                .toList();
        return admin.describeTransactions(ids).all().get().entrySet().stream()
                .filter(each -> each.getValue().state() == TransactionState.COMPLETE_ABORT)
                .map(each -> each.getKey() + " " + each.getValue().producerId() + " "
                        + each.getValue().producerEpoch())
                .collect(Collectors.toSet());
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
