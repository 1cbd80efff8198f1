# Leads about clients, streams and the audit log that led to no change

| Lead | Why nothing was changed |
| --- | --- |
| A short `giveUpAfter` hides a wrong token | Refusals add up across batches. After ten, over a second, each batch fails with 401. The earlier ones are `UNAVAILABLE`, which is true. Failing sooner would bring back [one server's 401 as final](bugs/client/new-client-took-one-401-as-final.md). See `OldTokenFileTest.aSenderThatTriesEachBatchOnceLearnsOfAWrongTokenToo`. |
| A disk that is only `TIGHT` stops listings | It does, by reading. The reserve grows with the replicas, and `TIGHT` is the gateway's last sign before a shard refuses positions. Writing on would [use up the reserve](bugs/security/audit-log-ate-the-reserve.md) once replicas take over 6 GiB. It costs at most one replica's room, and `status` then asks for a larger disk. |
| Some subscribers that leave keep their place | On a real server, 100 left in different ways: five kinds of leaving, such as a reset or a half close, on four kinds of stream with five kinds of request. The server took 4,096 streams before and after. |
| A change gets 412 after a harmless copy that names no version | It does, by reading. Such a `PUT` is the same bytes as a new one, whose sender is told that the query stands. So it counts as a change, or an earlier, delayed `DELETE` could undo it. The refused change has done nothing, and works with a new version. |
| A briefly delayed plain `DELETE` ends the next ride, if the old one is forgotten meanwhile | It does, by reading, if it is sent long after its query ended. That is [the open bug](bugs/queries/plain-copy-undoes-a-later-change.md): the cluster cannot tell it from the end of an id that was used once. |
| A replaced or prolonged ride looks ended to the map and to a phone | It does, by reading. A replacement is a new query, and each follows one `added_version`, so that it never gets another rider's results. The map must be reloaded, and a phone needs a new token. |
| A valid and then a refused Kafka start in one batch leave no query | A start that the sink refuses gets no rank, and supersedes nothing. See `RidesIntakeTest.aRefusedStartLeavesTheValidOneOfItsBatchAlsoWhenBothComeAgain`. By reading, the cluster's 400s would meet both starts, or one that is about to expire, and so would another feed's id. If only the later one lacks room, the ride waits for that. |
| Redelivery undoes an `expired` refusal | Not under the same settings, as that test shows. Once `ride.max.hours` is raised, the start has not expired. |
