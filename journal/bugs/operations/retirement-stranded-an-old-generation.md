# `retire-server` let go of a server that an old generation needed

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Two replicas of a shard were down for long enough to cost its generation. The third's server was retired and stopped. With both others back, their acknowledged positions could not be read.

**Cause.** A retirement looked only at each shard's newest generation. The old one's restarted replicas needed the retired voter's word.

**Fix.** Every generation that is kept counts, unless the retiring server has been down for 25 s. Retiring a dead server says that its disk is gone.

**Rejected.** Counting them only while that server is up. A pause or a restart would then release it.

**Cost.** While an old generation cannot elect, a retirement may wait until that is forgotten, about four minutes with the default ticks and window.

**Test.** `GenerationsTest.aServerIsNeededWhileAGenerationThatIsKeptHasItAsAVoter`.
