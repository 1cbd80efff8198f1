/** When a replica is reopened, rebuilt or moved. It owns no thread, clock or file. */
@NullMarked
package io.tailwatch.consensus.repair;

import org.jspecify.annotations.NullMarked;
