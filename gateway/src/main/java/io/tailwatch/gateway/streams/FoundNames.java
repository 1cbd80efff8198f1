package io.tailwatch.gateway.streams;

import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.model.Names;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.EventNames;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The names that some numbers have in a tick, as far as they have been found. Those of the first numbers, the matches, are copied out while their
 * entries are in the processor's cache. The others, and any that is missing or has no room, are kept <em>apart</em> as {@link CachedName}s.
 */
final class FoundNames {
    private static final int FOUND_TOGETHER = 128;

    /** For each match. Longer names are not copied before it is known that their event fits the heap. */
    private static final int MOST_COPIED_BYTES = 64;

    private final long[] numbers;
    private final int matches;
    private final TickNames tick;

    /** A {@link ByteWriter#block} for each match that is not apart. */
    private ByteWriter copied = ByteWriter.ofSize(0);

    // For each that is apart, in order: its index, its place among the copied bytes, and its entry unless that is
    // missing.
    private final IntArrayList indexes = new IntArrayList();
    private final IntArrayList places = new IntArrayList();
    private final List<byte @Nullable []> entries = new ArrayList<>();

    private final Prefetch prefetch = new Prefetch();
    private int missing;

    FoundNames(long[] numbers, int matches, TickNames tick) {
        this.numbers = numbers;
        this.matches = matches;
        this.tick = tick;
    }

    /** The first step. */
    void fillFrom(NameCache cache) {
        copied = ByteWriter.ofSize(matches * Math.min(cache.meanLength() + 2, MOST_COPIED_BYTES));
        byte[] @Nullable [] found = new byte[Math.min(numbers.length, FOUND_TOGETHER)][];
        for (int from = 0; from < numbers.length; from += found.length) {
            int count = Math.min(found.length, numbers.length - from);
            cache.find(numbers, from, count, found, prefetch);
            for (int i = 0; i < count; i++) {
                take(from + i, found[i]);
            }
        }
    }

    private void take(int index, byte @Nullable [] cached) {
        long number = numbers[index];
        byte[] entry = !Names.mayHaveName(number)
                ? CachedName.NONE
                : cached != null && tick.fits(cached, number) ? cached : null;
        if (entry != null && index < matches && blockBytes(entry) <= copied.array().length - copied.size()) {
            copy(entry, copied);
        } else {
            indexes.add(index);
            places.add(copied.size());
            entries.add(entry);
            missing += entry == null ? 1 : 0;
        }
    }

    private static int blockBytes(byte[] entry) {
        return ByteWriter.unsignedBytes(CachedName.length(entry)) + CachedName.length(entry);
    }

    private static void copy(byte[] entry, ByteWriter out) {
        out.unsigned(CachedName.length(entry)).raw(entry, CachedName.NAME_AT, CachedName.length(entry));
    }

    /** @param answers gives what shards have said of a number, for any ticks */
    void fillFrom(LongFunction<List<byte[]>> answers) {
        for (int i = 0; missing > 0 && i < entries.size(); i++) {
            if (entries.get(i) == null) {
                long number = numbers[indexes.getInt(i)];
                for (byte[] answer : answers.apply(number)) {
                    entries.set(i, tick.fits(answer, number) ? answer : entries.get(i));
                }
                missing -= entries.get(i) == null ? 0 : 1;
            }
        }
    }

    boolean lacksAny() {
        return missing > 0;
    }

    void forEachMissing(LongConsumer action) {
        for (int i = 0; i < entries.size(); i++) {
            if (entries.get(i) == null) {
                action.accept(numbers[indexes.getInt(i)]);
            }
        }
    }

    /** By index. */
    BitSet missingMatches() {
        BitSet found = new BitSet();
        for (int i = 0; i < matchesApart(); i++) {
            found.set(indexes.getInt(i), entries.get(i) == null);
        }
        return found;
    }

    /** The entries of the numbers after the matches, with null for a missing one. */
    List<byte @Nullable []> ofOthers() {
        return entries.subList(matchesApart(), entries.size());
    }

    private int matchesApart() {
        return entries.size() - (numbers.length - matches);
    }

    private byte[] entryOrNone(int apart) {
        return Objects.requireNonNullElse(entries.get(apart), CachedName.NONE);
    }

    /** What {@link #ofMatches} takes. */
    long matchBytes() {
        long bytes = copied.size();
        for (int i = 0; i < matchesApart(); i++) {
            bytes += blockBytes(entryOrNone(i));
        }
        return bytes;
    }

    /** As {@link EventNames#vehicles}. A missing one is empty. */
    byte[] ofMatches() {
        long bytes = matchBytes();
        if (bytes == matches) {
            return EventNames.NONE.vehicles();
        }
        ByteWriter out = ByteWriter.ofSize(Math.toIntExact(bytes));
        int from = 0;
        for (int i = 0; i < matchesApart(); from = places.getInt(i++)) {
            copy(entryOrNone(i), out.raw(copied.array(), from, places.getInt(i) - from));
        }
        return out.raw(copied.array(), from, copied.size() - from).toArray();
    }
}
