# Keys that a converter had damaged made one vehicle of several devices

Status: fixed.

Found by an independent check by a model that wrote none of the product. With `field.device=$key`, keys from `LongSerializer` and `StringConverter`, devices 200, 201 and 202 became one vehicle, with no dead letter.

**Cause.** The converter turns each byte that is no UTF-8 into U+FFFD. The sink refused such bytes only if it got them as bytes.

**Fix.** `Ids` refuses U+FFFD at every door, and the dead letter points at the converter. The server refuses a ride's start with such an id, so no end can reach another's ride.

**Test.** `EveryDoorTest.anIdGetsOneVerdict`, and `PositionTest.aKeyThatItsConverterHasDamagedIsRefused`.
