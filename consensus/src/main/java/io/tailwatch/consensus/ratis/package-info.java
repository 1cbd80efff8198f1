/** Runs the groups on Apache Ratis: the threads and messages that do what proof and repair decide. */
@NullMarked
package io.tailwatch.consensus.ratis;

import org.jspecify.annotations.NullMarked;
