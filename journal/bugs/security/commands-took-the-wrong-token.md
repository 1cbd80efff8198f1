# Without the token `all`, commands took the wrong one

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** `backup --cluster` got 403, although the folder had a token with `export`.

**Cause.** They took the first token with the most rights.

**Fix.** Each names the rights that it needs. A folder that has no such token is refused.

**Cost.** None.

**Tests.** `CredentialsTest`.
