# How do old region maps leave the disks?

A map is cut at vehicles' places, and sometimes at their ids. The control state keeps three, and with steady traffic no new one came, so those stayed past the five minutes that are promised for a position.
Two more causes showed on the way. The balancer moves only some cuts, so one can pass through any number of maps. And a large table of queries had a checkpoint only every 600 ticks.

| Option | Verdict |
| --- | --- |
| Drop past plans as ticks are fixed | Built, and taken out. Earlier releases' logs then replayed to another state, which their test caught. |
| A new entry that drops them | One more stored form, for what the next row does without. |
| Move each cut to the nearest road's key | A hot spot can lie between two of those. |
| **Every 30 s, move each cut up to the next place in the newest reports** | Built. It is an ordinary planned move of a few paths, at an epoch's start if it can be, and three of them push out every older map. |

A checkpoint is due after 90 ticks at the latest. On three processes with 20,000 vehicles and as many queries, 81 cuts passed through a server's control folder in seven minutes. None stayed over 141 s.

## A disk that seemed to grow without end

Under a small steady load, with five rides starting each second, a server's folder grew by 2.5 MB in 55 minutes. Sizes by file, every two minutes for 20 minutes, gave:

| Part | Growth | Levels |
| --- | --- | --- |
| Shards' logs | None after four minutes, at 7.3 to 7.6 MB | |
| The control group | 15 kB a minute | After an hour, when ended queries begin to be forgotten |
| The audit log | 48 kB a minute | At its room for each token, or after 30 days |

The last column is from the code's limits, and was not waited for. Nothing was changed.
