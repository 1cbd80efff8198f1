# A byte-order mark after `sep=` hid a column

Status: fixed.

Found by an independent check by a model that wrote none of the product. With `bearing` as its first column, a recording was replayed without bearings, and the follower came second.

**Cause.** The mark was dropped only at the file's start.

**Fix.** A column's name loses whatever is invisible around it, and the quotes that such a character kept from being read.
It also loses what R and other encodings make of a mark, such as `ï..`, unless another column has the plain name. A `?` or `X...` may be a foreign letter, so only the first column with a name loses those. R's spellings were written by hand; R was not run.
Stripping undecodable bytes from every name was undone: an independent check showed that a GBK column for trucks' one-way roads then counted as `oneway`.
Stripping only the first name then failed another such check: R writes its row names before it, so `"","ï..oneway"` made every road two-way.

**Cost.** None.

**Test.** `CsvTableTest.readsEveryDialectAlike`.
