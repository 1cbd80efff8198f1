/** The fault test: live load, faults from a seed, and a check of all that clients saw against the five promises. */
@NullMarked
package io.tailwatch.faults;

import org.jspecify.annotations.NullMarked;
