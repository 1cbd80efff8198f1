# A number of over 1,000 digits spoiled its whole batch

Status: fixed. Found by an independent check by a model that wrote none of the product, in reading the code.

**How it showed.** No position of the batch was saved, even if the number was in a field that is ignored.

**Cause.** The JSON parser's own limit refuses the whole document.

**Fix.** A number may be as long as a text. Each field refuses a long one by itself, and makes no big integer of it.
The first attempt only raised the limit, and its test took 29 s: beside `vehicle_text`, a `vehicle` of a million digits was read as a decimal. One in quotes always had been. That now stops at 100 characters.

**Cost.** Not measured. The parser's other limits still refuse a whole batch: 1,000 levels, a name of 50,000 characters, and a value of 20 million.

**Test.** `PositionsApiTest.aVeryLongNumberHarmsNoOtherPosition`
