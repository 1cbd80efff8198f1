# A fix that was ten minutes old, or 2 km wide, was saved because of its spelling

Status: fixed.

Found by an independent check by a model that wrote none of the product. `timeInMillis`, `time_in_ms` and `"accuracy":"2000,0"` were all ignored.

**Cause.** The words of a time's name lacked "in". An accuracy that could not be read counted as none.

**Fix.** "In" may precede a unit, also in a bearing's name, and `fixed_at`, `located_at`, `calculated_at`, `sampled_at` and `acquired_at` are times. An accuracy may have a decimal comma or a unit, and is `invalid` unless it is a length or a word. An accuracy or a flag in Avro's wrapper, such as `{"boolean":false}`, is judged by its value.

`hAcc`, `locationAge` and a negative `acc` stay ignored, since their units differ from one device to the next.

**Test.** `EveryDoorTest.aFixGetsOneVerdict`.
