# A Helm chart that cannot lose data

A trial by a model in the part of a ride-hailing firm found nothing for Kubernetes, and named the hazards of a home-made chart: a founding time that the chart computes, volumes that are restored together, and a liveness probe on `/readyz`. The options were reasoned out, since no Kubernetes was at hand.

| Option | Verdict |
| --- | --- |
| One StatefulSet, spread over zones | A pod's zone is the scheduler's choice, but `config.json` states it. A wrong zone puts two replicas in one, in silence. Only the highest ordinal can leave, and every pod mounts every key. |
| The same, with volumes made beforehand in each zone | A lost volume is made again from the template, in any zone |
| One StatefulSet for each zone | They roll at the same time, and a disruption budget does not hold back a rollout |
| **One for each server, with `OnDelete`** | Built. Each has its own zone and key, and any can retire. The price is that a restart is the operator's loop. Releases do not mix in one cluster, so a rolling change of image would be wrong anyway. |
| An operator | It could run that loop, but is a second product |

The chart reads `config.json` itself, so hosts, zones and ports are stated once. It refuses a file with no founding time, and never makes one up.

It sets no CPU limit. A tick's work is a burst on all cores, and a quota would stop heartbeats along with it. The JVM is told its count of cores instead.

`.ci/chart.py` stands in for the kubelet. Each start of a pod gets a new address, so it also shows that servers follow a name that moves.

## One file of changes

The manual gave each change of servers as one option, and [Helm forgot the earlier ones](bugs/operations/helm-upgrades-dropped-servers.md).

| Option | Verdict |
| --- | --- |
| Only add `--reuse-values` | Lists are still replaced, so retiring 1 revives 0. The zones of `set-zones` are in no file. |
| A file with everything, `config.json` too | A copy goes stale when the original is edited. And with no `--reuse-values` it would render, with the default image and sizes. |
| **A file with every change since the founding, and `--reuse-values`** | Built. Without that option the chart lacks `config`, and says what to type. Given `config` again, it compares with the release's ConfigMap, and refuses to drop a server. |

## Against Kubernetes' control plane

One run on loopback, with conda-forge's etcd, Helm 4.2, and the API server, controllers and scheduler of Kubernetes 1.34.3. Nine nodes in three zones were only objects, a script marked pods ready, and the servers ran beside them as processes. The commands were read from the manual.

| Step | Seen |
| --- | --- |
| Install, and add servers 3 and 4 | Each pod on a node of its own in its zone. The Secret gained their files and lost none. |
| Upgrade with `config` alone, or with the file alone | Refused, with the right command. All five pods stayed. |
| Retire 0 and 1 | Servers 2, 3 and 4, with the installation's image |
| `set-zones` | The three selectors changed |
| Evict one of three, before and after all that | Allowed while all ran, and 429 while another was scaled to 0 |
| A new `memory` | Accepted |
| A new `disk` | Kubernetes refused it, and the next upgrade succeeded |

No kubelet ran, so the image, volumes and file ownership are still untested.
