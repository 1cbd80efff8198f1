# With the example's Kafka settings, a large numeric id became another

Status: fixed. Found by a model that wrote none of the product, testing the real system.

**How it showed.** Device 2^64+7 was listed as device 7, and a SIM number as a negative one.

**Cause.** Connect's `JsonConverter` cuts a whole number to 64 bits before a sink sees it.

**Fix.** The example's sinks take bytes, and read the JSON themselves. A decimal's scale is no longer part of an id, and a value with two JSON objects is refused.

A user's own `JsonConverter` still cuts such ids, and no sink can tell 2^64+7 from 7 afterwards. Refusing negative numbers would catch only half, and would stop every fleet with signed ids.
The converter gives equal values for the two, as `JsonConverterTest.noSinkCanTellALargerOneFromItsLast64Bits` shows, and Connect's API gives a sink no record's bytes. So a sink could only refuse every numeric id, which would stop each such fleet with 0.5.0's example settings.

A connector that gives its tasks `ByteArrayConverter` as their `value.converter` was built too. A real worker passed over that, and still listed device 7.

**Cost.** Not measured.

**How it ended.** A sink refuses every numeric id that a converter has read without a schema, as `invalid`, and names the cures: bytes, or quoted ids. That stops fleets with small ids too, until they change one setting.

**Test.** `JsonConverterTest`, and `PipelineTest.theExamplesSettingsKeepEveryDigitOfANumericId` and `eachPositionThatIsNotSavedIsADeadLetterWithItsReason`
