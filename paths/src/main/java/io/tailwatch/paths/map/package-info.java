/** Which region owns a path: a path's key on the curve, the map of keys to servers, and which regions a query must ask. */
@NullMarked
package io.tailwatch.paths.map;

import org.jspecify.annotations.NullMarked;
