/** How servers reach each other, and what they know of each other's health and clocks. */
@NullMarked
package io.tailwatch.transport;

import org.jspecify.annotations.NullMarked;
