/** What the fields of a position mean, and whether it can be trusted. HTTP, files and Kafka all judge with these. */
@NullMarked
package io.tailwatch.model.fix;

import org.jspecify.annotations.NullMarked;
