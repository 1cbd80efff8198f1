/** The files of a server's data folder: its lock, its ledger, and each replica's log, vote and checkpoint. */
@NullMarked
package io.tailwatch.consensus.disk;

import org.jspecify.annotations.NullMarked;
