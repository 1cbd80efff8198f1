# With a long close delay, admitted vehicles' fix times stopped a shard

Status: fixed.

Found by an independent check by a model that wrote none of the product. It was never released.

**How it showed.** One server with 400 MB and a close delay of 120 ticks admitted 78% of its headroom with `max_age_ms`. A minute later a replica stopped for lack of memory, with no fault.

**Cause.** A time takes up to 32 bytes while its tick is open. The account charged a flat 84 bytes, and only from the vehicle's first seal.

**Fix.** Every vehicle is charged 32 bytes more for each tick of close delay beyond the first, and each such tick 512 more. The first try left out the 512, and the test showed 109 MB in a room of 101.
Charging only timed vehicles would not do: a known vehicle is always admitted, and a whole fleet may begin to send times at once.

**Cost.** None at a close delay of up to one tick. Beyond that a tick costs a vehicle 52 bytes on each replica instead of 20, with times or without. So a very long delay leaves room for two fifths as many vehicles. An array by slot would take 4 bytes for a saved time, and was not tried.

**What is left.** The charge is for one time in each tick. A vehicle that has fixes refused as out of order and one saved in the same tick takes up to three. That comes out of the account's slack, and was not measured.

**Test.** `MemoryAccountTest.theOpenTicksOfAnAdmittedFleetFitTheReplicasRoom`, with times.
