package io.tailwatch.tools.archive;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Result;

/** Works out one query's results, tick after tick. */
interface Scorer {
    /** Ticks must come in order, with none left out. */
    void add(PositionBatch batch);

    /** The result of the last tick that was added. */
    Result result();
}
