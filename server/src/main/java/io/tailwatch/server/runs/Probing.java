package io.tailwatch.server.runs;

import io.tailwatch.paths.Workers;
import io.tailwatch.region.ProbeBatch;
import io.tailwatch.region.TickSearch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Drives one tick's search: its slices, and its probes there and back. Closing it cancels those still out. */
final class Probing implements AutoCloseable {
    private static final long RECHECK_MILLIS = 15;

    private record Answer(ProbeBatch batch, Optional<byte[]> matches) {}

    private final TickSearch search;
    private final Exchange exchange;
    private final Workers workers;
    private final BlockingQueue<Optional<Answer>> answers = new LinkedBlockingQueue<>();
    private final Map<ProbeBatch, CompletableFuture<?>> awaited = new HashMap<>();
    private int cheapAwaited;
    private boolean cheapLost;

    Probing(TickSearch search, Exchange exchange, Workers workers) {
        this.search = search;
        this.exchange = exchange;
        this.workers = workers;
    }

    /** Does what there is to do until the future ends, and says whether it did before the order to stop. */
    boolean workUntil(CompletableFuture<?> end, BooleanSupplier stop) throws InterruptedException {
        var _ = end.handle((_, _) -> answers.add(Optional.empty()));
        while (!end.isDone()) {
            if (stop.getAsBoolean()) {
                return false;
            }
            step();
        }
        return true;
    }

    /** Goes on until only costly probes are out, and says whether every cheap query then has its result. */
    boolean finishCheap(BooleanSupplier stop) throws InterruptedException {
        while (search.hasUnsearched() || cheapAwaited > 0) {
            if (stop.getAsBoolean()) {
                return false;
            }
            step();
        }
        return !cheapLost;
    }

    /** Goes on until no probe is out, and says whether it got that far. */
    boolean finishCostly(BooleanSupplier stop) throws InterruptedException {
        while (!awaited.isEmpty() && !stop.getAsBoolean()) {
            step();
        }
        return awaited.isEmpty();
    }

    private void step() throws InterruptedException {
        Optional<Answer> news = answers.poll(search.hasUnsearched() ? 0 : RECHECK_MILLIS, TimeUnit.MILLISECONDS);
        if (news != null && news.isPresent()) {
            Answer answer = news.get();
            awaited.remove(answer.batch());
            if (!answer.batch().costly()) {
                cheapAwaited--;
                cheapLost |= answer.matches().isEmpty();
            }
            answer.matches().ifPresent(matches -> send(search.accept(answer.batch(), matches, workers)));
        } else if (search.hasUnsearched()) {
            send(search.advance(workers));
        } else if (news == null) {
            awaited.keySet().stream().filter(batch -> !batch.costly()).forEach(exchange::overdue);
        }
    }

    private void send(List<ProbeBatch> batches) {
        for (ProbeBatch batch : batches) {
            CompletableFuture<Optional<byte[]>> probe = exchange.probe(batch);
            awaited.put(batch, probe);
            cheapAwaited += batch.costly() ? 0 : 1;
            var _ = probe.thenAccept(matches -> answers.add(Optional.of(new Answer(batch, matches))));
        }
    }

    @Override
    public void close() {
        awaited.values().forEach(probe -> probe.cancel(false));
    }
}
