/** When a server gives its work to the others: it is stopping, retiring, short of disk space, or far slower than they are. */
@NullMarked
package io.tailwatch.server.drain;

import org.jspecify.annotations.NullMarked;
