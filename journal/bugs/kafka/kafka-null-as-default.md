# The Kafka sinks read a null as its schema's default

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A position with a null offset was saved at offset 0. An end with a null time was dated 1970, and lost.

**Cause.** `Struct.get` gives the default for a null.

**Fix.** `Field` uses `getWithoutDefault`.

**Cost.** None known.

**Test.** `PositionTest.aNullIsAbsentWhateverItsSchemasDefault`
