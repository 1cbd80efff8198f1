# A time that was to come was taken for a gap

Status: fixed. **Found by** an independent check by a model that wrote none of the product, in a real browser.

**How it showed.** A case that reached past the present showed RIDER SILENT, or was refused because a running ride "may have ended".

**Cause.** Nothing knew where the archive's record ends, so every later tick was a missing one.

**Fix.** `Extent` finds its two ends. A question wholly outside is refused, and says whether the time has happened. One that reaches past the end is refused with that end, or with `--partial` stops there and says so.

**Cost.** A question near the present reads the newest files' frames once more. With `--partial`, ticks past the end get no results, where they got incomplete ones.

**Tests.** `CaseTruthTest.aTimeThatIsToComeIsNoGap` and `aTimeBeforeTheRecordIsToldWhereItBegins`.
