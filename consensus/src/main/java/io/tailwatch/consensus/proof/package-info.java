/** What a replica must hear from the others before its disk is trusted. It owns no thread, clock or file. */
@NullMarked
package io.tailwatch.consensus.proof;

import org.jspecify.annotations.NullMarked;
