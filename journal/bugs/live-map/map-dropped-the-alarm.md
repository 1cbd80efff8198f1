# In an outage the live map dropped a silent rider's alarm

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With RIDER SILENT showing and no majority, Watch, a suggestion or Back gave a calm "Waiting", and the alarm stayed away until the cluster returned.

**Cause.** An outage was recognised by comparing verdicts, and a silent one wraps the outage. The alarm could come back only from a new result.

**Fix.** The alarm is kept with the rider's last list, and returns as soon as the rider is named, before any server is asked.

**Cost.** None.

**Test.** `MapTruthBrowserTest.inAnOutageASilentRiderKeepsTheAlarmAndThePlaceWhateverIsClicked`, in Chromium.
