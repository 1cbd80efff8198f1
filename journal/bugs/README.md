# Bugs

Each entry says who found the bug, how it showed, its cause, the fix with its cost, and the test. It has a line that begins with `Status:`, and a row with the same status in its area's index.

| Status | Meaning |
| --- | --- |
| open | The bug can still happen. |
| partly fixed | Some of its cases can still happen. |
| limit | No system can prevent it. |
| fixed | A fix has ended it. The entry names any case that the fix does not cover. |
| obsolete | Its feature was deleted. The status names the entry that deleted it. |

[The journal's index](../README.md) has the design decisions.

| Area | Covers | Open | Partly fixed | Limit | Fixed | Obsolete |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| [archive](archive/README.md) | The archive of positions, and `incident` | 0 | 0 | 1 | 34 | 13 |
| [client](client/README.md) | Sending, subscriptions, repeats and `RideEvidence` | 0 | 0 | 0 | 43 | 0 |
| [clocks](clocks/README.md) | Wrong, leaping and frozen clocks, and the manual clock | 0 | 0 | 2 | 16 | 0 |
| [dual-writing](dual-writing/README.md) | The deleted way to move, in which clients wrote to two clusters | 0 | 0 | 0 | 0 | 38 |
| [failover](failover/README.md) | Network cuts, slow servers and rolling restarts | 2 | 0 | 0 | 16 | 0 |
| [inputs](inputs/README.md) | Positions, road maps, CSV files and `replay` | 1 | 0 | 1 | 39 | 0 |
| [kafka](kafka/README.md) | The three Kafka connectors | 0 | 1 | 1 | 56 | 12 |
| [live-map](live-map/README.md) | The rider's, the incident's and the cluster's view | 0 | 0 | 0 | 22 | 0 |
| [memory](memory/README.md) | Exhausted heaps, admission and floods | 0 | 2 | 0 | 22 | 0 |
| [operations](operations/README.md) | Founding, adding and retiring servers, alerts and load balancers | 0 | 0 | 0 | 41 | 0 |
| [queries](queries/README.md) | Adding, replacing and ending queries and feeds | 0 | 0 | 1 | 26 | 0 |
| [replication](replication/README.md) | Raft, elections, disks and shards' leases | 3 | 2 | 3 | 53 | 0 |
| [restores](restores/README.md) | Backups, snapshots and restored clusters | 0 | 0 | 1 | 19 | 29 |
| [results](results/README.md) | Matching, streams and resumes | 2 | 2 | 0 | 26 | 0 |
| [security](security/README.md) | Tokens, certificates, the audit log and retention | 0 | 1 | 3 | 33 | 0 |
| [standby](standby/README.md) | Following another cluster, and switching to it | 1 | 1 | 0 | 36 | 13 |
