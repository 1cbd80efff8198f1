/** The record of a fault test: all that its clients sent and got back, and what was done to the cluster. */
@NullMarked
package io.tailwatch.faults.history;

import org.jspecify.annotations.NullMarked;
