/** Matching for riders with neighbours, by predicting when each path could enter a result. */
@NullMarked
package io.tailwatch.engine.prediction;

import org.jspecify.annotations.NullMarked;
