/** What the tests of several modules share. It is not shipped. */
@NullMarked
package io.tailwatch.testkit;

import org.jspecify.annotations.NullMarked;
