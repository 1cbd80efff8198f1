# An archive that is away for over 200 ticks misses some for good

Status: limit.

**Found by** a reading of [the page on incidents](../../../docs/incidents.md#the-archive), which states it.

**How it shows.** The archive is stopped for five minutes. It then prints the ticks that it missed, and `incident` shows them as a gap.

**Cause.** The log keeps about four minutes, whoever has yet to read them.

**Why it stays.** An archive that held the log back would keep positions on the servers past the five minutes that [the privacy page](../../../docs/privacy.md#what-is-kept) promises, and could fill their disks. No finite log outlasts every absence.
Retrying where the archive now exits would save nothing: it exits only after 100 ticks without progress, so that its supervisor and operator learn of it while the ticks are still kept. A second archive covers the loss of one.

**Test.** `ExpiryLimitsTest.anArchiveGoesOnWhereItStoppedHoweverLongItWasAway` is expected to fail. It cannot pass together with that class's test of the five minutes, unless the log is told of its readers.
