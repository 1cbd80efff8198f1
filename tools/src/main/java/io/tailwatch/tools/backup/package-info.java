/** Takes backups of a cluster's queries, and prepares a new cluster to be restored from one. */
@NullMarked
package io.tailwatch.tools.backup;

import org.jspecify.annotations.NullMarked;
