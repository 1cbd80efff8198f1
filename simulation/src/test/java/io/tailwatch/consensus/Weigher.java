package io.tailwatch.consensus;

import io.tailwatch.consensus.proof.OwnReplica;
import io.tailwatch.consensus.proof.Proof;
import io.tailwatch.consensus.proof.ReplicaStatus;
import java.util.List;
import java.util.Map;

/** {@link Proof#weigh}, as a seam at which a bug can be planted. */
public interface Weigher {
    List<Proof.Step> weigh(OwnReplica own, Proof.Survey survey, Map<Integer, ReplicaStatus> answers, long now);
}
