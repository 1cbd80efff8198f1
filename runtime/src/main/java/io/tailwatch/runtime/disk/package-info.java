/** Files that survive a power cut, and that only their owner can read. */
@NullMarked
package io.tailwatch.runtime.disk;

import org.jspecify.annotations.NullMarked;
