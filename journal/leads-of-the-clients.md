# Leads about clients, streams and the audit log that were ruled out

| Lead | Why nothing was changed |
| --- | --- |
| A short `giveUpAfter` hides a wrong token | Refusals add up across batches. After ten, over a second, each batch fails with 401. The earlier ones are `UNAVAILABLE`, which is true. Failing sooner would bring back [one server's 401 as final](bug-new-client-took-one-401-as-final.md). See `OldTokenFileTest.aSenderThatTriesEachBatchOnceLearnsOfAWrongTokenToo`. |
| A disk that is only `TIGHT` stops listings | It does, by reading. The reserve grows with the replicas, and `TIGHT` is the gateway's last sign before a shard refuses positions. Writing on would [use up the reserve](bug-audit-log-ate-the-reserve.md) once replicas take over 6 GiB. It costs at most one replica's room, and `status` then asks for a larger disk. |
| Some subscribers that leave keep their place | On a real server, 100 left in different ways: five kinds of leaving, such as a reset or a half close, on four kinds of stream with five kinds of request. The server took 4,096 streams before and after. |
