/** Founding a standby, and switching to it. */
@NullMarked
package io.tailwatch.tools.standby;

import org.jspecify.annotations.NullMarked;
