/** Reading sealed ticks: a region's side, a replica's side, and what replicas prepare between ticks. */
@NullMarked
package io.tailwatch.log.read;

import org.jspecify.annotations.NullMarked;
