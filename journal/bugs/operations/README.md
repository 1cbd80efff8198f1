# Bugs: operations

Founding, adding and retiring servers, alerts and load balancers. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [bench-parts-disagree-on-shared-riders](bench-parts-disagree-on-shared-riders.md) | `bench --part` reports wrong results of a healthy cluster | fixed |
| [bench-parts-sample-no-fault](bench-parts-sample-no-fault.md) | `bench --part` aims no sample at a fault | fixed |
| [benchmarks-leave-results-unexplained](benchmarks-leave-results-unexplained.md) | Two benchmarks do not say why results are missing | fixed |
| [added-pod-had-no-zone](added-pod-had-no-zone.md) | The chart let an added server run in any zone | fixed |
| [budget-forgot-a-server](budget-forgot-a-server.md) | The disruption budget forgot a server that had no pod | fixed |
| [helm-upgrades-dropped-servers](helm-upgrades-dropped-servers.md) | The documented Helm upgrades deleted added servers, and revived retired ones | fixed |
| [restore-had-to-fit-a-secret](restore-had-to-fit-a-secret.md) | On Kubernetes, a backup of over 1 MiB could not be restored | fixed |
| [bare-ipv6-host-refused](bare-ipv6-host-refused.md) | An IPv6 address without brackets was refused, with no remedy | fixed |
| [launcher-overrode-java-variables](launcher-overrode-java-variables.md) | The launcher's flags overrode those in `JAVA_TOOL_OPTIONS` | fixed |
| [long-close-delay-stopped-resharding](long-close-delay-stopped-resharding.md) | With a close delay of a minute or more, every resharding was abandoned | fixed |
| [long-names-stopped-resharding](long-names-stopped-resharding.md) | A cluster whose vehicles had long names could not reshard | fixed |
| [add-server-took-the-majority](add-server-took-the-majority.md) | `add-server` stopped a serving cluster, and a refused one stayed in its folder | fixed |
| [added-while-retiring](added-while-retiring.md) | `add-server` said "Added" of a server that was retiring | fixed |
| [alert-silenced-by-one-server](alert-silenced-by-one-server.md) | One restarted server silenced the alert that results had stopped | fixed |
| [computed-order-founds-again](computed-order-founds-again.md) | A job that computes `found --at` founds the cluster again on empty disks | fixed |
| [found-waited-for-retired-founders](found-waited-for-retired-founders.md) | A repeated `found` waited for ever for retired founders | fixed |
| [founded-twice](founded-twice.md) | Founders with empty disks founded the cluster again | fixed |
| [fresh-configuration-founds](fresh-configuration-founds.md) | A replaced machine with a fresh, writable configuration founded the cluster again | fixed |
| [large-member-id](large-member-id.md) | One request with a large member id ended every server, and every restart | fixed |
| [lone-server-stopped-after-add-server](lone-server-stopped-after-add-server.md) | A cluster of one stopped serving from `add-server` until the new server ran | fixed |
| [lost-stamp-admitted-any-graph](lost-stamp-admitted-any-graph.md) | A server whose stamp was damaged accepted another graph | fixed |
| [nginx-full-queue-stopped-browsers](nginx-full-queue-stopped-browsers.md) | A full queue in the manual's nginx stopped a browser's stream for good | fixed |
| [nginx-said-200-with-no-server](nginx-said-200-with-no-server.md) | With no server up, the documented nginx answered 200 to any `fetch` of a stream | fixed |
| [nginx-said-not-saved](nginx-said-not-saved.md) | Behind the documented nginx, positions that were answered "not saved" were saved | fixed |
| [one-server-feigned-leaderless-shards](one-server-feigned-leaderless-shards.md) | One cut-off server could set off the alert for shards without a leader | fixed |
| [only-retiring-servers-left](only-retiring-servers-left.md) | With only retiring servers left, a load balancer had nobody | fixed |
| [replaced-machine-knocked-out-its-replacement](replaced-machine-knocked-out-its-replacement.md) | A replaced machine that woke kept knocking out its replacement | fixed |
| [replaced-machine-made-a-second-majority](replaced-machine-made-a-second-majority.md) | A replaced machine that woke gave a cut-off server a second majority | fixed |
| [replaced-machine-was-forgotten](replaced-machine-was-forgotten.md) | After a rolling restart, a replaced machine that woke made a second majority again | fixed |
| [retire-server-early-or-never](retire-server-early-or-never.md) | `retire-server` returned early or never, and `set-zones` could return early | fixed |
| [retired-founders-awaited](retired-founders-awaited.md) | A server with an empty disk waited for founders that had retired | fixed |
| [retirement-hung-after-a-handover](retirement-hung-after-a-handover.md) | `retire-server` hung in a cluster that had handed over | fixed |
| [retirement-stranded-an-old-generation](retirement-stranded-an-old-generation.md) | `retire-server` let go of a server that an old generation needed | fixed |
| [retirement-took-the-majority](retirement-took-the-majority.md) | Retiring a live server could take the majority away | fixed |
| [retirement-waited-for-a-dead-server](retirement-waited-for-a-dead-server.md) | `retire-server` never returned while another dead server was no control voter | fixed |
| [returning-server-refused-the-new-members](returning-server-refused-the-new-members.md) | A server that had missed a change of members could not rejoin | fixed |
| [set-zones-returned-early](set-zones-returned-early.md) | `set-zones` returned while replicas were still to move | fixed |
| [set-zones-waited-for-a-dead-server](set-zones-waited-for-a-dead-server.md) | `set-zones` waited for a dead server without end | fixed |
| [status-passed-servers-that-refuse](status-passed-servers-that-refuse.md) | `status` exited with 0 while servers refused every client | fixed |
| [two-add-servers-lose-keys](two-add-servers-lose-keys.md) | Of two `add-server` commands at once, the refused one deleted the other's keys | fixed |
| [variables-were-misread](variables-were-misread.md) | Variables with several lines, a line end or no value were misread | fixed |
