/** Kafka Connect plugins on the Java client: positions and rides in, results out. */
@NullMarked
package io.tailwatch.kafka;

import org.jspecify.annotations.NullMarked;
