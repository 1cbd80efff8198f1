/** Does things to a local cluster: to its processes, disks, clocks and network. */
@NullMarked
package io.tailwatch.faults.inject;

import org.jspecify.annotations.NullMarked;
