# A restore took rounded ids over their text

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** A backup that had passed through jq watched other riders, and excluded other vehicles.

**Cause.** The reader ignored the `_text` fields, and any that it did not know.

**Fix.** The text counts. A number that does not stand for it is refused, and so is an unknown field.

**Cost.** A new field in a line needs a new format.

**Tests.** `BackupTest.idsThatAProgramHasRoundedAreTakenFromTheirText`; `QueryCopyTest.namesWhatIsWrongWithAFile`.
