# The Kafka sink dropped a bearing that it could not read

Status: fixed. Found by a model that wrote none of the product, testing the real system.

**How it showed.** A table's `DECIMAL` bearing reached the sink as Base64, or as `{"scale":…,"value":…}`. The sink saved the fix on the opposite carriageway, with no dead letter.

**Cause.** An optional number that could not be read counted as absent. The sink also ignored a fix's accuracy, and a flag that says it is not valid.

**Fix.** A bearing or an accuracy that is neither a number nor a word is `invalid`. So is such a speed beside a bearing of 0, the only place where it counts. Words such as `N/A` still mean that there is none. The flags and the accuracy are judged by `FixQuality`, as over HTTP.

Base64 that happens to look like a word, such as `Aabc`, still passes as absent. Refusing all text would stop every fleet that writes `unknown`. Most of such a column's values are refused, so the fault shows at once.

**Test.** `PositionTest.aBadValueIsRefusedByItsFieldsName`, `whatCannotMoveAFixIsIgnored` and `aFixMayDisownItselfBesideItsCoordinatesOrInAFieldThatIsNamed`
