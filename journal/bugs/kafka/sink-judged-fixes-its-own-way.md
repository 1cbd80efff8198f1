# The positions sink saved a fix that HTTP refuses as ten minutes old

Status: fixed.

Found by an independent check by a model that wrote none of the product. With the present `time`, the sink saved a fix whose `gps_time` was 600 s old, and one with `bearing` 90 and `course` 270. It refused `"accuracy":"HIGH"` and `"8 m"`, which HTTP takes.

**Cause.** The sink had its own reader, which shared only `FixQuality` with the gateway, and sent no other field on.

**Fix.** `PositionReader` gives a record's fields to [the one reader](../../one-reader-of-fixes.md). A record's other times must fit the tick that it would count for. With a max age or a hold the earliest is the fix's, so an old one is `late`. A setting such as `field.time=$timestamp` no longer hides the record's own `time`.

**Cost.** A record whose other time is after its tick is now `invalid`, as over HTTP.

**Test.** `EveryDoorTest.aFixGetsOneVerdict`, and `PositionTest`.
