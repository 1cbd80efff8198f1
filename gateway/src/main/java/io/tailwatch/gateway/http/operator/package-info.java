/** The routes of health, status, members and a switch between clusters. */
@NullMarked
package io.tailwatch.gateway.http.operator;

import org.jspecify.annotations.NullMarked;
