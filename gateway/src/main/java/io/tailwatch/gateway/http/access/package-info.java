/** Who may make a request, and the audit log of those who did. */
@NullMarked
package io.tailwatch.gateway.http.access;

import org.jspecify.annotations.NullMarked;
