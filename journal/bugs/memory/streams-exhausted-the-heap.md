# Streams within the limit exhausted the heap

Status: fixed.

Found by an independent check by a model that wrote none of the product. A server with 72 MB allowed 12,800 streams, and exited at about 5,300.

**Cause.** The limit came from the file descriptors alone.

**Fix.** Connections may also take no more than a sixteenth of the heap, at 5 kB each.

**Cost.** A gigabyte of heap allows about 10,000 streams, and the greatest number needs just over 6 GB.

**Test.** `CrowdTest.theScarcerOfHeapAndDescriptorsLimitsConnections`.
