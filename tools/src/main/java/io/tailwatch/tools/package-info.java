/** Creates clusters and runs them as real processes, for the commands and for tests. */
@NullMarked
package io.tailwatch.tools;

import org.jspecify.annotations.NullMarked;
