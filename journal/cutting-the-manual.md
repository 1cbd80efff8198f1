# The manual says each fact once, and leaves internals to the journal

**Problem.** Each feature and fixed bug had added its sentence, until `wc -w docs/*.md` gave 23,136 against a limit of 18,000. A review found that the pages on moving and Kafka read as lists of corner cases, and that sentences were too compressed.

## Options

| Option | Outcome |
| --- | --- |
| Shorter sentences | Refused. Compression was already the complaint. |
| Move the nginx configuration and the binary form out of `docs/` | Refused. It would lower the count, and a reader would have as much to read. |
| Link to `openapi.yaml` and `Scenario.java` in the source | Tried and undone: the release archive has the manual but no source. |
| Say each fact once, and leave reasons and internals to their entries | Chosen |

## How it was checked

The old pages were split into 1,372 sentences and table rows. A script listed those that shared under half of their words with any two neighbouring sentences of the new pages, and a model judged each of those 167. The script cannot see a clause that is lost from a sentence that stays, so those were looked for by reading.

**A wrong guess.** The first draft, at 15,000 words without the page on performance, seemed to have lost only internals. It had also lost facts that a user needs, such as `Content-Encoding`, the client's `UNSETTLED` and the steps to move a stopped cluster, and some sentences had become cryptic. Mending that took 1,000 words.

## Where facts went

| From | To |
| --- | --- |
| The page on resharding | A section of [operations](../docs/operations.md#resharding). Its steps and timers are in [resharding](resharding.md). |
| Running the archive, in the deployment guide | [Incidents](../docs/incidents.md#the-archive), which had the rest of it |
| Each route's right, in the API | The table of [rights](../docs/privacy.md), and `/openapi.yaml` |
| Commands' examples, and the meanings of `init`'s options | `--help`, which had them |
| The tables of refused graphs, CSV files and incidents, and the map's banners | The messages themselves, which name the cause and mostly the remedy |
| How matching works, in detail | The entries that [matching](../docs/matching.md) links, and [partitioning](partitioning.md) |
| The details of elections, votes and leases | The entries that [replication](../docs/replication.md) links |
| Scenarios' parameters | [simulator](simulator.md#the-scenarios) |
| Further rows on snapping, trails and names | [snapping](snapping.md), [figures-of-the-parts](runs/figures-of-the-parts.md#what-the-list-means), [fixes-as-they-come](fixes-as-they-come.md), [names-in-the-log](names-in-the-log.md) |
| Small internal bounds | The ends of [memory-account](memory-account.md), [client](client.md), [archive-by-shard](archive-by-shard.md), [one-senders-flood](one-senders-flood.md) and [query-tokens](query-tokens.md) |
| The Kafka benchmark's command | [kafka-without-state](kafka-without-state.md) |
