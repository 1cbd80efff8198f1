# `set-zones` returned while replicas were still to move

Status: fixed.

**Found by.** Reading, and then shown on real servers.

**How it showed.** Six servers were given new zones five times. After four of those, `survives_zone_loss` turned false again once the command had returned, for up to a second.

**Cause.** It was true whenever every group happened to be spread. But a group that is spread may still belong elsewhere, and on its way it has four voters, of which two share a zone.

**Fix.** It is true only once no group has a voter to gain or lose under the newest zones.

It also ignored the majority of all servers, which six with one down lose with a zone. That was found by reading, and now counts too.

It still turns false for a moment when a lead is handed over, which moves no replica.

**Cost.** It is also false for the whole of any other move of replicas, as after `add-server`, and not only in parts of it.

**Test.** `TargetPlacementTest` and `ZoneProblemsTest`.
