/** Which step, on which server, each tick waited for. */
@NullMarked
package io.tailwatch.server.trace;

import org.jspecify.annotations.NullMarked;
