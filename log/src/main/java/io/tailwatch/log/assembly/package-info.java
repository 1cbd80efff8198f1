/** Puts the log's parts together for one server. */
@NullMarked
package io.tailwatch.log.assembly;

import org.jspecify.annotations.NullMarked;
