/** Following another cluster, and taking over from it. */
@NullMarked
package io.tailwatch.server.standby;

import org.jspecify.annotations.NullMarked;
