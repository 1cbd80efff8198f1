# The field's own terms

The code spoke a private language. A review found words that nobody can look up (a dozer, a homecoming), words with several meanings ("ledger" had four), and 34 names that more than one class had.
Older entries of this journal, and the patches in `benchmarks/`, keep the old words. The tables here translate them.

| Option | Verdict |
| --- | --- |
| A glossary alone | The reader still translates every line, and a word with three meanings keeps them |
| Rename by hand, module by module | Every change under way would conflict, several times |
| Replace each word everywhere | "Stay" is also a verb, `floor` is also in `Math` and the API, and a "ledger" is also a file on users' disks |
| **One script, with a scope for each word, in one commit** | Built. It leaves the product's string literals alone, resolves classes by package and import, and reports two names of a file that become one. |

The first draft made two names one in `Worksheet` and `ConflictRation`, wrote "their sums dwell point in registers", and missed `VectorStayGaps` in `server-jvm.options`, where a wrong name only makes a server slower.
About 80 sentences were rewritten because replacing the word was not enough.

## Words

| Where | Before | Now |
| --- | --- | --- |
| Engine, distances | floor | lower bound |
| Engine | guard | (pruning) threshold |
| | sleeper, dozer; to wake one | deferred candidate; to promote one |
| | pair | tracked candidate |
| | throng; bunch; stay | hotspot; pivot cluster; dwell point |
| | ledger; seat | score cache; entry |
| | planting; desk | build; search context |
| | a phone's leap | jump |
| Region | twin | backup holder |
| | bequest; orphans | inherited paths; retained paths |
| | agenda; itinerary | work queue; tick sequence |
| Consensus | seat; to seat | voter slot; to readmit |
| | to feed a replica | to catch it up |
| | a term's leap | bump |
| Transport | tripwire; mention | divergence check; gossip |
| Log | last word; a sender's floor | watermark; baseline |
| Server | homecoming | readiness gate |
| Kafka | arrears; an offset's leap | replay backlog; skip |

## Classes

Tests follow their classes. Of the classes that shared a name, at most one keeps it.

| Before | Now |
| --- | --- |
| `benchmarks.delivery.Fleet` | `FakeFleet` |
| `benchmarks.store.Arrivals` | `SyntheticArrivals` |
| `cli.Failures` | `FailurePrinter` |
| `cli.Names` | `EnumNames` |
| `client.Cargo` | `Payload` |
| `client.PositionsJson` | `PositionsJsonWriter` |
| `client.Turnstile` | `PrioritySemaphore` |
| `client.VersionedChange` | `VersionedRequest` |
| `client.Workers` | `BlockingJobs` |
| `consensus.disk.TripRecord` | `DivergenceRecord` |
| `consensus.ratis.Succession` | `LeaderElection` |
| `consensus.repair.Feeding` | `CatchUpLimit` |
| `consensus.repair.Upkeep` | `ReopenPolicy` |
| `control.Inheritance` | `TakeoverTransitions` |
| `control.Proposal` | `CommandProposal` |
| `control.Timing` | `ControlTiming` |
| `control.steering.Warmth` | `WarmUpStatus` |
| `engine.forest.Bunches` | `PivotClusters` |
| `engine.forest.Ledger` | `ScoreCache` |
| `engine.forest.Planting` | `PivotClusterBuild` |
| `engine.forest.Rows` | `PathRows` |
| `engine.forest.ScalarStayGaps` | `ScalarDwellGaps` |
| `engine.forest.SeatTable` | `EntryTable` |
| `engine.forest.StayGaps` | `DwellGaps` |
| `engine.forest.Stays` | `DwellPoints` |
| `engine.forest.VectorStayGaps` | `VectorDwellGaps` |
| `engine.partition.Inheritance` | `RangeReassignment` |
| `engine.prediction.Centres` | `BlockCentres` |
| `engine.prediction.PairFilter` | `TrackedFilter` |
| `engine.prediction.Pairs` | `TrackedCandidates` |
| `engine.prediction.Sleepers` | `DeferredCandidates` |
| `engine.prediction.Tally` | `HotspotTally` |
| `engine.prediction.Throng` | `Hotspot` |
| `engine.prediction.Waker` | `Promoter` |
| `engine.search.Backlog` | `PlanBacklog` |
| `engine.trail.Desk` | `SearchContext` |
| `engine.trail.Numbering` | `KeyNumbering` |
| `engine.trail.Outlines` | `TrailOutlines` |
| `faults.check.Evidence` | `HistoryEvidence` |
| `faults.check.Findings` | `CheckFindings` |
| `faults.history.Replies` | `RecordedReplies` |
| `faults.load.Crew` | `LoadContext` |
| `faults.load.Subscriber` | `RecordingSubscriber` |
| `gateway.http.request.Source` | `ReplySource` |
| `gateway.streams.Outbox` | `StreamOutbox` |
| `gateway.streams.Subscription` | `SubscriptionRequest` |
| `kafka.Arrears` | `ReplayBacklog` |
| `kafka.Backlog` | `BacklogSkipper` |
| `kafka.Field` | `RecordField` |
| `kafka.Ride` | `RideRecord` |
| `kafka.Tally` | `OutcomeTally` |
| `log.batch.LastWord` | `Watermark` |
| `log.forward.LastWords` | `WatermarkSender` |
| `log.forward.Lull` | `IdleDetector` |
| `log.read.Standby` | `ReadWarmer` |
| `log.replica.Remains` | `LostGenerationFiles` |
| `paths.handoff.Ownership` | `PathOwnership` |
| `region.Agenda` | `WorkQueue` |
| `region.Bequest` | `InheritedPaths` |
| `region.Orphans` | `RetainedPaths` |
| `region.results.Archive` | `PartCache` |
| `region.results.Twins` | `BackupHolders` |
| `region.tick.Absentees` | `AbsentShards` |
| `region.tick.BequestReads` | `InheritedPathReads` |
| `region.tick.Itinerary` | `TickSequence` |
| `region.tick.RegionFeed` | `RegionInput` |
| `region.tick.Timing` | `TickTiming` |
| `roads.distance.Crew` | `BuildPool` |
| `server.Homecoming` | `ReadinessGate` |
| `server.Standstill` | `StallDetector` |
| `server.drain.Sickness` | `DrainPolicy` |
| `server.drain.Waits` | `RecentWaits` |
| `server.standby.CopyLedger` | `CopyTracker` |
| `server.standby.Envoy` | `OtherClusterTrust` |
| `server.standby.HttpFeed` | `HttpShardReader` |
| `server.standby.Lookout` | `OtherClusterMonitor` |
| `server.standby.Source` | `SourceCluster` |
| `server.standby.Succession` | `StandbyDriver` |
| `simulator.oracle.Origin` | `RiderOrigin` |
| `tools.Outcomes` | `OutcomeCounts` |
| `tools.Progress` | `ProgressBar` |
| `tools.Stint` | `PlannedLoad` |
| `tools.archive.Census` | `PositionCounts` |
| `tools.archive.Frame` | `ArchiveFrame` |
| `tools.archive.Lookout` | `ClusterDiscovery` |
| `tools.archive.Origin` | `ArchiveOrigin` |
| `tools.archive.Ride` | `ArchivedRide` |
| `tools.bench.Part` | `BenchPart` |
| `tools.bench.ResultLedger` | `ResultChecker` |
| `transport.Tripwire` | `DivergenceCheck` |
| `transport.tls.Credential` | `TlsCredential` |

## What was left

| Word | Why |
| --- | --- |
| feed, a feed's floor, tenure, history, generation, standby, found, renewal | The API or the commands use them |
| ledger and stamp, in `consensus` | They are files in every data folder |
| enlistment | It names what 0.6.0 stored, and is only replayed |
| leap | It now means a clock's, or the ticks that a shard passes over |
| seat, in the simulator | A rider's place, which is now its only meaning |
| proof, vouch, announce, roll call | Plain English with one meaning. "Recovery quorum" names the servers, not what they give. |
| The modules `simulator` and `simulation` | Their names are in the build's artifacts and commands |
| Nested classes and test classes that share a name | Their outer class or package tells them apart |
| Log messages, thread names and gossip subjects | Scripts match them, and servers exchange the subjects. A log line's prefix is its class, and follows the new name. |
