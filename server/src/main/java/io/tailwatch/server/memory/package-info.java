/** What fits in the servers' heaps, and so what may be admitted. */
@NullMarked
package io.tailwatch.server.memory;

import org.jspecify.annotations.NullMarked;
