/** The control group: queries, members and region maps, replicated and known to every server. */
@NullMarked
package io.tailwatch.control;

import org.jspecify.annotations.NullMarked;
