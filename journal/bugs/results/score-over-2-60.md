# An exact result left out a vehicle whose score was over 2^60

Status: fixed.

Found by an independent check by a model that wrote none of the product. It took a road of 160,000 edges of the greatest length, and a window of 3600.

**Cause.** The search takes 2^60 to be above any score, and nothing bounded a graph's total length.

**Fix.** A graph whose lengths add up to over 10 billion km is refused. That keeps every score under 2^59.

**Cost.** One pass over the lengths when a graph is opened.

**Test.** `GraphCheckTest.roadsThatAreTooLongForAScoreAreRefused`.
