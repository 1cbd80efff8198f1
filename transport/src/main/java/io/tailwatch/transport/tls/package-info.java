/** The cluster's authority, and each server's certificates and keys. */
@NullMarked
package io.tailwatch.transport.tls;

import org.jspecify.annotations.NullMarked;
