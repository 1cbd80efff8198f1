/** Prepares a new cluster to take over from an old one, while clients send to both. */
@NullMarked
package io.tailwatch.tools.move;

import org.jspecify.annotations.NullMarked;
