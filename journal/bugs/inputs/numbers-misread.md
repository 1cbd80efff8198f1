# Thousands were read as fractions, and ticks with three decimals were dropped

Status: fixed.

Found by an independent check, by a model that wrote none of the product. With tabs, a bridge of `1,250` m was 1.3 m long. With commas, ticks from `1.250` to `999.250` were invalid, and an unquoted `1,200` slid into an empty column.

**Cause.** Each value was judged alone.

**Fix.** The column decides: any number that cannot be grouped shows the mark to be decimal. Failing that, lengths are held against the straight lines, and offsets against their edges. What stays in doubt is refused. For lengths that is a check which can be accepted, since a running cluster cannot change its graph's bytes.
Rows that differ in their surplus fields are refused if the last column can be empty.

The same pass mended `NA` for an empty field, 31 February, a lone quote that swallowed rows, gzip under a plain name, and negative bearings.

**Cost.** A graph with tabs or semicolons is read once more at each start.

**Tests.** `MisreadRecordingTest`, `MisreadGraphTest`.
