/**
 * How a standby and an archive read another cluster. It is public for the server's sake, and may change in any release.
 * Programs use {@code LogReader}.
 */
@NullMarked
package io.tailwatch.client.log;

import org.jspecify.annotations.NullMarked;
