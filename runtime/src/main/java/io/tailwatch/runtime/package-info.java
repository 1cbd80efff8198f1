/** Time, threads and randomness, behind interfaces that a simulation can replace. */
@NullMarked
package io.tailwatch.runtime;

import org.jspecify.annotations.NullMarked;
