/** Clients' sockets: how many are taken, their handshakes, and when their requests are read. */
@NullMarked
package io.tailwatch.gateway.http.connections;

import org.jspecify.annotations.NullMarked;
