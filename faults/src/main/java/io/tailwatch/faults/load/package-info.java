/** The fault test's clients. They speak plain HTTP and record every attempt, so no library's retry hides a reply. */
@NullMarked
package io.tailwatch.faults.load;

import org.jspecify.annotations.NullMarked;
