package io.tailwatch.gateway.streams;

import io.tailwatch.log.Layout;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.PositionLog.HeldNames;
import io.tailwatch.log.ShardHash;
import io.tailwatch.model.Names;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Priority;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Gets the names that events need from this server's cache, and the rest from their shards. See journal/names-in-results.md. */
final class NameLookups {
    /** On the manual clock. */
    static final long NO_LIMIT = Long.MAX_VALUE;

    /** A reply is then 8 MB at most. */
    private static final int MOST_A_QUESTION = 8192;

    /** What a name may take until its answer tells: in a reply, and as an entry of a table. */
    private static final int MOST_ANSWER_BYTES = 2 * Names.MAX_BYTES + 128;

    private static final int ANSWER_BYTES = 96;

    /** The unknown answers to one round of questions may take this part of the heap. */
    private static final int HEAP_DIVISOR = 48;

    private static final long MOST_ROUND_BYTES = 256L << 20;

    private static final int MANY_NAMES = 128;

    private static final long REVIEW_MILLIS = 30;
    private static final Duration LAST_ANSWER = Duration.ofSeconds(2);
    private static final Duration SWEEP = Duration.ofSeconds(30);

    @SuppressWarnings("ArrayRecordComponent")
    private record Question(int shard, long tick, long[] numbers) {}

    private final Streams.Parts parts;
    private final PositionLog log;
    private final int shards;
    private final NameCache cache;
    private final long mostARound;
    private boolean isSweepDue;

    NameLookups(Streams.Parts parts, PositionLog log, int shards) {
        this.parts = parts;
        this.log = log;
        this.shards = shards;
        cache = new NameCache(NameCache.boundIn(parts.platform().heapBytes()));
        mostARound = Math.min(parts.platform().heapBytes() / HEAP_DIVISOR, MOST_ROUND_BYTES) / MOST_ANSWER_BYTES;
    }

    NameCache cache() {
        return cache;
    }

    TickNames at(long tick) {
        return new TickNames(log, shards, tick);
    }

    /**
     * Gives the drafts all the names that can be had by that time, and then runs the task. Called on one of these workers, as
     * the task is.
     *
     * @param mayHold is asked whether the answers may take so many bytes in all. If not, no more are asked for.
     */
    void fill(List<EventDraft> drafts, long untilMillis, Executor workers, LongPredicate mayHold, Runnable task) {
        Map<Long, List<EventDraft>> lacking = new TreeMap<>();
        for (EventDraft draft : drafts) {
            draft.fillFrom(cache);
            if (draft.lacksNames()) {
                lacking.computeIfAbsent(draft.tick(), _ -> new ArrayList<>()).add(draft);
            }
        }
        if (lacking.isEmpty()) {
            task.run();
            return;
        }
        // An answer for one tick mostly holds for the later ones, so a stream that catches up first asks each number
        // once.
        var inquiry = new Inquiry(lacking, untilMillis, workers, mayHold);
        inquiry.ask(true, lacking.size() > 1 ? () -> inquiry.ask(false, task) : task);
    }

    private List<Question> questions(Map<Long, List<EventDraft>> byTick, boolean once) {
        List<Question> questions = new ArrayList<>();
        LongSet asked = new LongOpenHashSet();
        byTick.forEach((tick, drafts) -> {
            if (!once) {
                asked.clear();
            }
            Layout layout = log.layoutAt(tick, shards);
            LongArrayList[] byShard = new LongArrayList[layout.count()];
            Arrays.setAll(byShard, _ -> new LongArrayList());
            drafts.stream()
                    .filter(EventDraft::lacksNames)
                    .forEach(draft -> draft.forEachMissing(number -> {
                        if (asked.add(number)) {
                            byShard[ShardHash.shardOf(number, byShard.length)].add(number);
                        }
                    }));
            for (int shard = 0; shard < byShard.length; shard++) {
                LongArrayList numbers = byShard[shard];
                int most = Math.clamp(mostARound, 1, MOST_A_QUESTION);
                for (int from = 0; from < numbers.size(); from += most) {
                    int to = Math.min(numbers.size(), from + most);
                    questions.add(new Question(
                            layout.firstShard() + shard, tick, Arrays.copyOfRange(numbers.elements(), from, to)));
                }
            }
        });
        return questions;
    }

    private static byte[][] entriesOf(Question question, HeldNames held) {
        VehicleNames names = held.names();
        byte[][] entries = new byte[question.numbers.length][];
        Arrays.setAll(
                entries,
                i -> CachedName.of(
                        question.numbers[i],
                        held.fromTick(),
                        names.has(i) ? keptThrough(question, i, held.throughTicks()[i]) : question.tick,
                        names.array(),
                        names.start(i),
                        names.length(i)));
        return entries;
    }

    /** Many names that came together, as into an empty cache, would all be asked for again in one tick. So each loses up to half of its time. */
    private static long keptThrough(Question question, int index, long throughTick) {
        long spread = question.numbers.length < MANY_NAMES ? 1 : (throughTick - question.tick) / 2 + 1;
        return throughTick - Math.floorMod(question.numbers[index] >>> Byte.SIZE, spread);
    }

    /** A name is not kept once no resume can need it. On the loop. */
    private void sweepLater() {
        if (!isSweepDue) {
            isSweepDue = true;
            parts.loop()
                    .after(
                            SWEEP,
                            () -> parts.platform().workers(Priority.BACKGROUND).execute(() -> {
                                cache.dropBefore(parts.book().fixedThrough() - Schedule.RESUMABLE_TICKS);
                                parts.loop().execute(() -> {
                                    isSweepDue = false;
                                    if (cache.bytes() > 0) {
                                        sweepLater();
                                    }
                                });
                            }));
        }
    }

    /** Asks for what some drafts lack, a round at a time. On workers. */
    private final class Inquiry {
        private final Map<Long, List<EventDraft>> byTick;
        private final long untilMillis;
        private final Executor workers;
        private final LongPredicate mayHold;

        /** The drafts are filled from these, which a full cache may not keep. */
        private final Long2ObjectMap<List<byte[]>> answers = new Long2ObjectOpenHashMap<>();

        private long answerBytes;

        Inquiry(Map<Long, List<EventDraft>> byTick, long untilMillis, Executor workers, LongPredicate mayHold) {
            this.byTick = byTick;
            this.untilMillis = untilMillis;
            this.workers = workers;
            this.mayHold = mayHold;
        }

        void ask(boolean once, Runnable task) {
            askInRounds(questions(byTick, once), () -> {
                byTick.values()
                        .forEach(drafts -> drafts.forEach(
                                draft -> draft.fillFrom(number -> answers.getOrDefault(number, List.of()))));
                task.run();
            });
        }

        private void askInRounds(List<Question> left, Runnable task) {
            int count = 0;
            long numbers = 0;
            while (count < left.size() && (count == 0 || numbers + left.get(count).numbers.length <= mostARound)) {
                numbers += left.get(count++).numbers.length;
            }
            if (count == 0 || !mayHold.test(answerBytes + MOST_ANSWER_BYTES * numbers)) {
                task.run();
                return;
            }
            List<Question> round = left.subList(0, count);
            List<Question> rest = left.subList(count, left.size());
            parts.loop()
                    .execute(() -> new Round(
                                    round,
                                    untilMillis,
                                    replies -> workers.execute(() -> {
                                        takeIn(round, replies);
                                        askInRounds(
                                                parts.liveness().nowMillis() < untilMillis ? rest : List.of(), task);
                                    }))
                            .begin());
        }

        private void takeIn(List<Question> questions, List<CompletableFuture<HeldNames>> replies) {
            for (int i = 0; i < questions.size(); i++) {
                if (replies.get(i).state() == Future.State.SUCCESS) {
                    byte[][] entries =
                            entriesOf(questions.get(i), replies.get(i).resultNow());
                    cache.put(entries);
                    for (byte[] entry : entries) {
                        answerBytes += ANSWER_BYTES + entry.length;
                        answers.computeIfAbsent(CachedName.number(entry), _ -> new ArrayList<>(1))
                                .add(entry);
                    }
                }
            }
        }
    }

    /** Questions that are under way together. It gives up on a shard that is away, and on all at its time. On the loop. */
    private final class Round {
        private final List<Question> questions;
        private final List<CompletableFuture<HeldNames>> replies;
        private final long untilMillis;
        private final Consumer<List<CompletableFuture<HeldNames>>> onEnd;
        private Loop.Timer nextReview = () -> {};
        private boolean hasEnded;

        Round(List<Question> questions, long untilMillis, Consumer<List<CompletableFuture<HeldNames>>> onEnd) {
            this.questions = questions;
            this.untilMillis = untilMillis;
            this.onEnd = onEnd;
            replies = questions.stream()
                    .map(question -> log.names(question.shard, question.tick, question.numbers))
                    .toList();
        }

        void begin() {
            parts.loop().when(Futures.all(replies), (_, _) -> end());
            if (untilMillis != NO_LIMIT) {
                reviewLater();
            }
        }

        /** A shard without a leader may still have a replica that answers, so each gets until the first review. */
        private void reviewLater() {
            long left = Math.clamp(untilMillis - parts.liveness().nowMillis(), 0, REVIEW_MILLIS);
            nextReview = parts.loop().after(Duration.ofMillis(left), () -> {
                for (int i = 0; i < questions.size(); i++) {
                    if (!replies.get(i).isDone() && log.isAbsent(questions.get(i).shard, questions.get(i).tick)) {
                        replies.get(i).cancel(false);
                    }
                }
                if (parts.liveness().nowMillis() >= untilMillis) {
                    end();
                } else {
                    reviewLater();
                }
            });
        }

        private void end() {
            if (hasEnded) {
                return;
            }
            hasEnded = true;
            nextReview.cancel();
            sweepLater();
            for (int i = 0; i < questions.size(); i++) {
                if (!replies.get(i).isDone()) {
                    keepForLater(questions.get(i), replies.get(i));
                }
            }
            onEnd.accept(replies);
        }

        /** Otherwise a shard that is slow to fill an empty cache would be asked for all of it again at every tick. */
        private void keepForLater(Question question, CompletableFuture<HeldNames> reply) {
            parts.loop().after(LAST_ANSWER, () -> reply.cancel(false));
            Futures.ifSucceeds(
                    reply,
                    held -> parts.platform()
                            .workers(Priority.LIVE)
                            .execute(() -> cache.put(entriesOf(question, held))));
        }
    }
}
