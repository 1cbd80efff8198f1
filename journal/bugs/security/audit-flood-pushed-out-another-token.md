# A token that flooded the audit log pushed out another token's lines

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** One token's refusals filled over half of their room. Another then made 25,000, and the first lost lines.

**Cause.** All tokens shared a kind's room, and the largest holder paid, whoever was writing.

**Fix.** Each token has a room of its own, which deletes the sharing. Charging the writer within a shared room was rejected: a quiet token would lose its only file to a room that others had filled.

**Cost.** The log can take 1 GiB for each token, where it took that in all.

**Test.** `AuditLogTest.aFloodPushesOutNothingOfATokenThatHasNearlyFilledItsRoom`.
