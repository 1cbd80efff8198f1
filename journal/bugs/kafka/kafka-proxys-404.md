# A proxy's 404 failed all three Kafka connectors

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A proxy answered 404 while its server was down for 10 s. All tasks were `FAILED`. By the code, such an answer to a `DELETE` also counted as the ride's end.

**Cause.** Four places each took a 4xx for the cluster's final word.

**Fix.** `Outage` decides for all: only 401, 403, 413 and an untrusted certificate end a task. A 404 ends a ride only if it says that there is no such query, and a 400 refuses records only if it has the API's form.

**Cost.** None known.

**Test.** The tests whose names begin with `aProxysAnswer`, in `RidesIntakeTest`, `PositionsIntakeTest`, `ResultsOutletTest` and `ClusterTimeTest`
