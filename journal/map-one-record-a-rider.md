# The live map keeps one record for each rider

**Problem.** An independent check, by a model that wrote none of the product, found six faults in the map. The worst was a wrong answer. An agent left a rider for 90 s,
the rider then fell silent for 70 s, and the agent came back. The banner had the true last time, over the path from the first visit, up to 560 m out. The others: an alarm with no
name over another rider's incident, an alarm lost by a reload in an outage, one rider's "OLD" line under the next one's name, a list wiped by Watch in an outage, and a
count that stopped. Five earlier entries (in [bugs/live-map](bugs/live-map/README.md)) had each patched one such case.

**Cause.** What the page knew lay in three places: a verdict that held the alarm as finished words, a sighting, and the drawn page itself. Words cannot go on counting, and what only
the page holds is lost or left behind when the rider changes. The words also took it that time, list and path were from one moment. They are not: results are kept for 60 ticks and each looks a
window back, so the last time is known for 120 s, but a path for 60 s.

| Option | Verdict |
| --- | --- |
| A patch for each fault | Not built. Five rounds of that had left these six. |
| Fetch the true last place | Not built. The only route to older positions is the export, which needs the right to read the whole city, and all of its positions. Keeping paths longer costs memory for every vehicle, and shows more to the right `vehicles`. |
| Keep a stream open for each rider who was left | Not built. A browser has six connections, and a closed page has none. |
| One record for each rider, with a tick for each piece, from which all is drawn | Chosen |

**Design.** `record.js` holds the last position's tick, the known silence, the alarm as a flag, the live and the held list, and the paths. The watch only says how fresh results are.
The banner is worked out from the two, four times a second, and compares the drawn path's end with the last position. `memory.js` stores the records with the tick length, the map's bounds and each query's rider, so a reload needs
no answer from the API. That results have stopped is a fact about the servers, so it outlasts a watch.

An `incomplete` result has a best-effort list. A position in it is real, so it moves the last time and can end the alarm: otherwise a rider who reports would stay "silent" for the 118 ticks after a
shard's renewal. Its silence proves nothing, since the rider's own shard may be the lost one, so it is mentioned without an alarm. It never replaces the held list, which may have a follower that it lacks.

A successor cluster keeps a query's id and added version, so the search for a "copy" by id and rider is deleted.

**Wrong guesses.** A failed call seemed sign enough of an outage, and passed its test. On a real cluster with two of three servers frozen, a freshly loaded page still said "Waiting", since
its first call waited for them. So a status without a majority counts at once.

An incident's clock times looked like the page's job. But the file did not say how long a tick is, or that ticks are times, and the cluster that serves the page need not be the incident's. So `archive.json` and
`paths.geojson` say it, and older files show ticks only.

**Limit.** A reload still needs the server in the address bar to serve the page's files.

**Tests.** `MapRecordBrowserTest`, `MapIncidentBrowserTest`, and `MapAgentBrowserTest` for the arrow keys, in Chromium.
