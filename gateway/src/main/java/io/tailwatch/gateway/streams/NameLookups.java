package io.tailwatch.gateway.streams;

import io.tailwatch.log.Layout;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.PositionLog.HeldNames;
import io.tailwatch.log.ShardHash;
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

/** Gets the names that events need from this server's cache, and the rest from their shards. See journal/names-in-results.md. */
final class NameLookups {
    /** On the manual clock. */
    static final long NO_LIMIT = Long.MAX_VALUE;

    /** A reply is then 8 MB at most. */
    private static final int MOST_A_QUESTION = 8192;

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
    private boolean isSweepDue;

    NameLookups(Streams.Parts parts, PositionLog log, int shards) {
        this.parts = parts;
        this.log = log;
        this.shards = shards;
        cache = new NameCache(NameCache.boundIn(parts.platform().heapBytes()));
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
     */
    void fill(List<EventDraft> drafts, long untilMillis, Executor workers, Runnable task) {
        Map<Long, List<EventDraft>> lacking = new TreeMap<>();
        for (EventDraft draft : drafts) {
            draft.fillFrom(cache);
            if (draft.lacksNames()) {
                lacking.computeIfAbsent(draft.tick(), _ -> new ArrayList<>()).add(draft);
            }
        }
        // An answer for one tick mostly holds for the later ones, so a stream that catches up first asks each number
        // once.
        Runnable rest = lacking.size() > 1 ? () -> ask(lacking, false, untilMillis, workers, task) : task;
        ask(lacking, true, untilMillis, workers, rest);
    }

    private void ask(
            Map<Long, List<EventDraft>> byTick, boolean once, long untilMillis, Executor workers, Runnable task) {
        List<Question> questions = questions(byTick, once);
        if (questions.isEmpty()) {
            task.run();
            return;
        }
        parts.loop()
                .execute(() -> new Round(
                                questions,
                                untilMillis,
                                replies -> workers.execute(() -> {
                                    Long2ObjectMap<List<byte[]>> answers = takeIn(questions, replies);
                                    byTick.values()
                                            .forEach(drafts -> drafts.forEach(draft ->
                                                    draft.fillFrom(number -> answers.getOrDefault(number, List.of()))));
                                    task.run();
                                }))
                        .begin());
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
                for (int from = 0; from < numbers.size(); from += MOST_A_QUESTION) {
                    int to = Math.min(numbers.size(), from + MOST_A_QUESTION);
                    questions.add(new Question(
                            layout.firstShard() + shard, tick, Arrays.copyOfRange(numbers.elements(), from, to)));
                }
            }
        });
        return questions;
    }

    /** The drafts are filled from the answers themselves, which a full cache may not keep. */
    private Long2ObjectMap<List<byte[]>> takeIn(List<Question> questions, List<CompletableFuture<HeldNames>> replies) {
        Long2ObjectMap<List<byte[]>> answers = new Long2ObjectOpenHashMap<>(
                questions.stream().mapToInt(question -> question.numbers.length).sum());
        for (int i = 0; i < questions.size(); i++) {
            if (replies.get(i).state() == Future.State.SUCCESS) {
                byte[][] entries = entriesOf(questions.get(i), replies.get(i).resultNow());
                cache.put(entries);
                for (byte[] entry : entries) {
                    answers.computeIfAbsent(CachedName.number(entry), _ -> new ArrayList<>(1))
                            .add(entry);
                }
            }
        }
        return answers;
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
