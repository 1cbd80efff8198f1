# Positions stayed on a running server's disk for over eight minutes

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With 500 vehicles, a telltale position was still in a log segment after 520 s. The manual said under four minutes.

**Cause.** Ratis purges only closed segments. The open one was closed once its first 128 entries were unneeded, and by then it held the newest entries too, which had to age in turn.

**Fix.** The open segment is closed at every checkpoint, which deletes the threshold. A position then stays for the 2W + 105 ticks that the log keeps, up to 16 more for its span, and four checkpoints of 10 s at most: under five minutes by default. Four minutes is what the API gives, and the privacy page now states both.

**A fix that failed.** Closing alone let an idle group purge its whole log, which two tests of purging noticed. The last entry now stays.

**Cost.** One more sync and rename for each replica every 10 s. Under a city's load segments fill sooner than that anyway.

**Test.** `PurgeTest`.
