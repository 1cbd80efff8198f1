package io.tailwatch.paths;

import it.unimi.dsi.fastutil.HashCommon;

/** A Bloom filter that reads one word for each key. While one thread adds keys, others still find the earlier ones. */
public final class BloomFilter {
    /** Four bits in a word for each of so many keys let about one other in a thousand pass. */
    private static final int KEYS_A_WORD = 2;

    private final long[] words;
    private int keys;

    public BloomFilter(int mostKeys) {
        words = new long[Math.max(1, Math.ceilDiv(mostKeys, KEYS_A_WORD))];
    }

    public BloomFilter(BloomFilter other) {
        words = other.words.clone();
        keys = other.keys;
    }

    /** A hash of 31 bits. */
    public static int keyOf(long id) {
        return (int) HashCommon.murmurHash3(id) & Integer.MAX_VALUE;
    }

    /** Spreads keys evenly over so many places. */
    public static int placeOf(int key, int places) {
        return (int) (((long) key * places) >>> (Integer.SIZE - 1));
    }

    public void add(int key) {
        keys += mayHave(key) ? 0 : 1;
        words[placeOf(key, words.length)] |= bitsOf(key);
    }

    public boolean mayHave(int key) {
        return (~words[placeOf(key, words.length)] & bitsOf(key)) == 0;
    }

    /** Whether it has more keys than it was made for, and so lets more others pass. */
    public boolean isOverfull() {
        return keys > words.length * KEYS_A_WORD;
    }

    /** What a key sets in its word. */
    public static long bitsOf(int key) {
        int mixed = HashCommon.mix(key);
        return 1L << mixed | 1L << (mixed >>> 6) | 1L << (mixed >>> 12) | 1L << (mixed >>> 18);
    }
}
