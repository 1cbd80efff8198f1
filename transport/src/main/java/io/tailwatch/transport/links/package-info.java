/** The connections between servers, where each server is found, and the frames that they exchange. */
@NullMarked
package io.tailwatch.transport.links;

import org.jspecify.annotations.NullMarked;
