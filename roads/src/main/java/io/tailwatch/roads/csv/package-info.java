/** Reading the CSV files that users supply. */
@NullMarked
package io.tailwatch.roads.csv;

import org.jspecify.annotations.NullMarked;
