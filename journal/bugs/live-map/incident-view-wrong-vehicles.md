# The incident view showed the wrong vehicles, and a silent rider as present

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** In three incidents, 490 to 570 of 601 ticks differed from `results.jsonl`. A rider who had been silent for 50 s had a dot and no warning.

**Cause.** `paths.geojson` had no ranks or silences by tick, so the page showed the ten longest listed of those that came and went.

**Fix.** The file has both for each tick, and the view shows just those. It is framed again when it is shown again.

**Cost.** A file of 0.3.0 is refused, and must be written again from the archive.

**Test.** `MapIncidentBrowserTest`.
