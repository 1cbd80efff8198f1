# The archive exited in an outage, for an old folder's revoked token

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** An archive had two folders, and the retired cluster's held a revoked token. The current cluster had no majority for 100 ticks, and the archive exited with "answered 401". The token in use had got only 503.

**Cause.** [An earlier fix](archive-kept-to-a-refused-token.md) asks a server that fails in every other way too. A round kept each server's last failure, so the old token's 401 replaced the 503. It also kept a 401 of a server that had answered another token.

**Fix.** A server shuts the archive out only if it does so in every way in which it was asked. That goes for a replaced authority too.

**Cost.** None. An archive whose tokens are all refused still exits.

**Tests.** `FindingClustersTest.anOutageIsNoRefusalThoughOneFoldersTokenIsRevoked` and `aServerThatAnswersOneFolderIsNotTakenToRefuseForAnothers`.
