/** Keeps a cluster's positions and queries, and works out an incident's results from them. */
@NullMarked
package io.tailwatch.tools.archive;

import org.jspecify.annotations.NullMarked;
