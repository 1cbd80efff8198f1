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
