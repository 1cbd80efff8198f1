/** Judges a history by the five promises. It knows the contract and the oracle, and nothing of the servers. */
@NullMarked
package io.tailwatch.faults.check;

import org.jspecify.annotations.NullMarked;
