# Two devices whose ids have one hash become one vehicle

Status: open. Found by a model that wrote none of the product, reading the code and the journal.

**How it showed.** `car-0bf78e0e51069037` and `car-20d67af0a5be8ee3` are such a pair. A search on four cores found it within minutes, so whoever can choose two ids can make one. By chance it happens to one fleet in 900 with 100 million ids.

**Cause.** An id is 62 bits of its text's SHA-256.

**Why it is open.** Another hash would change every stored id. To refuse the second device, each task needs the names of the whole fleet, and must read the state topic to its end before it sends a new device's position. That was not tried.

**Test.** `PositionsIntakeTest.twoDevicesWithOneHashAreNeverSavedAsOneVehicle`, which is expected to fail
