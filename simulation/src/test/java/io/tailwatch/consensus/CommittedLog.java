package io.tailwatch.consensus;

import io.tailwatch.consensus.proof.UnprovenRestart;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** All that a group has committed. Each replica holds a first part of it. Entry 0 is the founding, in term 1. */
final class CommittedLog {
    /** Null for Raft's own entries, which no machine sees. The first has index 1. */
    private final List<byte[]> entries = new ArrayList<>();

    private final NavigableMap<Long, Long> termsFrom = new TreeMap<>();
    private final NavigableMap<Long, List<Integer>> votersFrom = new TreeMap<>();
    private final List<UnprovenRestart> restarts = new ArrayList<>();

    CommittedLog(List<Integer> founders) {
        termsFrom.put(0L, 1L);
        votersFrom.put(0L, founders.stream().sorted().toList());
    }

    long end() {
        return entries.size();
    }

    byte[] entry(long index) {
        return entries.get((int) index - 1);
    }

    void add(byte[] entry) {
        entries.add(entry);
    }

    void beginTerm(long term) {
        boolean bumps = term - place(end()).term() >= UnprovenRestart.LEAST_BUMP;
        entries.add(null);
        termsFrom.put(end(), term);
        if (bumps) {
            restarts.add(new UnprovenRestart(term, end()));
        }
    }

    void setVoters(List<Integer> voters) {
        entries.add(null);
        votersFrom.put(end(), voters.stream().sorted().toList());
    }

    LogPlace place(long index) {
        return new LogPlace(termsFrom.floorEntry(index).getValue(), index);
    }

    List<Integer> votersAt(long index) {
        return votersFrom.floorEntry(index).getValue();
    }

    long votersIndex(long index) {
        return votersFrom.floorKey(index);
    }

    List<UnprovenRestart> restartsThrough(long index) {
        return restarts.stream().filter(restart -> restart.index() <= index).toList();
    }
}
