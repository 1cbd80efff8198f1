# graph import dropped open roads, cut the wrong ones, and retired ids of unchanged roads

Status: fixed.

Found by an independent check, by a model that wrote none of the product. | It showed | Cause | Fix |
| --- | --- | --- |
| Tracks and pedestrian streets that are tagged open to cars were left out | Only a tag for taxis counted | A tag for vehicles counts too |
| A locked private gate stayed open | `access` won over `locked` | `locked` wins over `private` |
| A gate on a junction cut the main road | All sides were alike | The two greatest roads run through, and among equals the straightest |
| A distant new street retired ids beside a bollard | The order of edges chose which side got the node's copy | Places choose it, and an old edge that no nodes lead to is found by its two places |
| `--around` kept a parking aisle | It measured to nodes | It measures to lines |
| A damaged PBF block could pass (read in the code) | The library unpacks only the bytes that it expects | Each block is first unpacked to its checksum |

**Cost.** An import unpacks each block twice as often.

**Tests.** `BarriersTest`, `OsmImportTest`.
