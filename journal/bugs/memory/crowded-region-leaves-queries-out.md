# A region with several times its share of the queries leaves some out

Status: open.

**Found by** design. It is the price of [giving each region one room](../../the-peak.md).

**How it shows.** In a nearly full cluster most queries have one rider, or riders in one region. That region answers as many as fit its room, and the rest are `incomplete` while the others have room to spare. No answer is wrong.

**Cause.** A query is matched where its rider's path is, and admission counts on the queries being spread.

**Why it is not fixed.** Charging each region for every query would admit no more queries on forty servers than on five. Handing a region's surplus to another was not built.

**Test.** `CrowdedRegionTest.soAreThoseOfOneRider`, expected to fail.
