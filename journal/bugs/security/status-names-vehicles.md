# The status gave any token some vehicles and their exact places

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With 4,000 vehicles parked in fours, `map.vehicles` and `map.keys` of `/v1/status` named real vehicles, and each key decoded to the decimetre.

**Cause.** A map is cut at a sampled path's key and id, and the status gave out the whole `RegionMap`.

**Fix.** The status has only the map's number and servers. The live map's regions get the map by another way, and give only the owners of a grid whose cells have eight roads or more on average. The other routes were read for the same mistake: metrics have no label with a vehicle, `problems` and the log name servers and groups, and a refusal quotes only the caller's own input.

**Cost.** `map` loses `keys`, `vehicles` and `owners`, which the API never described.

**Test.** `ForcedMapsTest`, on whole servers.
