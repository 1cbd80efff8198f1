# Results say `exact` of positions that `carry.late.ms` has moved

Status: open. Found by a model that wrote none of the product, reading the code and the journal.

**How it showed.** The manual lists it: with this setting, which is off by default, a score may be 1,800 m off.

**Cause.** The setting saves a place as that of a later tick.

**Why it is open.** A stored position has no field for its age, so no server can tell. The source cannot mark the results instead: a carried vehicle may be missing from a list because of its wrong place, so every result would be stale. That leaves removing a documented setting, or a new format of the log. Neither was tried.

**Test.** `CarrierTest.noPlaceIsSavedAsThatOfAnotherTick`, which is expected to fail
