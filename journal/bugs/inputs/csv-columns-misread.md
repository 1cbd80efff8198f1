# A CSV file's columns were misread, and a pipe hung its reader

Status: fixed.

Found by an independent check by a model that wrote none of the product. Two files gave `exact` results with vehicles that do not exist, and a third input made `replay` wait for ever.

## Row names

R and pandas can write a name before each row and none in the header. With an empty last column, such a row looks like one that ends with a separator, which is allowed. Ticks were then read as vehicles.

| Option | Verdict |
| --- | --- |
| Shift the columns, as R does | It misreads every file whose rows end with a separator |
| Refuse all longer rows | It refuses those files, and graphs to whose bytes saved data is tied |
| Look for quoted or consecutive names | pandas quotes none, a filtered table skips some, and a graph's own ids are consecutive |
| Refuse only if the shifted reading is possible | Chosen |

It is possible if every row is longer, no two neighbours begin alike, and some row has a number in each column that needs one. So `id,from,to,length_m` with trailing commas is read, since its lengths would all be empty.
A graph with trailing commas and a last column of numbers, such as `oneway`, is now refused. For saved data `roads-of-0.3.0` lifts that, as it does [the other checks](new-csv-checks-locked-data-out.md).

## Joined files

A second header counted as one bad row, and its rows were read by the first. Now a row with no number is a header if it has one of the header's names, or a different word for each column. So is an overlong row with two, which `cat` makes of a file that lacks its last line end.
The same header is skipped, and any other refuses the file. Reading on by the new header was rejected, since its columns may be in other units or missing.

## Pipes

Finding the separator opens a file five times, `replay` rewinds its positions, and the client reads its CA file at each handshake. Copying a pipe to a temporary file would take the disk that the user meant to spare.
So each reader that opens a file twice refuses a pipe before it opens it. `check --results` and `server --config` read once, and take one.

**Test.** `CsvTableTest`, `MisreadRecordingTest` and `BadInputTest.aPipeIsRefusedBeforeItIsOpened`.
