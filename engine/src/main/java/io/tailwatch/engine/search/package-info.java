/** The engine itself. It chooses between prediction and the forest, and schedules the work between ticks. */
@NullMarked
package io.tailwatch.engine.search;

import org.jspecify.annotations.NullMarked;
