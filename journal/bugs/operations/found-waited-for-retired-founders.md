# A repeated `found` waited for ever for retired founders

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** Once all founders were replaced, the job never ended.

**Cause.** It asked only the members in `config.json`, with no limit.

**Fix.** It asks the folder's present servers, read anew in each round, and gives up after 30 minutes. One server's refusal does not count if another has a history. `--at` also takes an offset such as `+0000`.

**Cost.** A rollout of over 30 minutes needs the job again. No test waits for that limit.

**Tests.** `MockServersTest.foundAsksTheServersThatHaveReplacedTheFounders`.
