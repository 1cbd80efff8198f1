# An order that founds once

**Problem.** The order to found was a file on each disk, made by hand. An orchestrator would make it in an init container, and so again on every empty disk. A command has the same flaw once it is left in a job:
after all disks are lost, or the wrong ones are mounted, the servers look exactly as they did on the first day. Something outside the disks must differ.

| Option | Against it |
| --- | --- |
| Found whenever every founder is empty | The second run founds a second history |
| The command records the founding in its folder | A job's folder is read-only, or a copy that goes with it. [That guess has failed before](bugs/operations/fresh-configuration-founds.md). |
| The order expires, an hour after `init` say | It founds twice within the hour, and not at all after a slow rollout |
| The order names the disks' random ids | Safe, but a person must copy them from running servers into the job |
| **The order names a time** | A server that starts late needs a new order |

A server takes the order only from that time on, and only if its process had started by then. It keeps it in memory. The founding therefore follows the time, and any empty disk after it has a later process, which refuses.
Both tests use the server's own clock, so the job's does not matter. To found twice, every founder's clock would have to go back to before the time.

**Who names the time.** Up to 0.6.0 it was `found --at`, and a job that [computed it anew](bugs/operations/computed-order-founds-again.md) defeated all this. Now `init --found-at` writes it into `config.json`, where computing it does no harm.
The servers read it themselves, so a job's `found` only waits and reports. At a terminal `found` still asks, and orders with the present time.

No server agrees before the configured time, whoever orders. Otherwise that order would outlive the founding, and found again on disks that were emptied before it came.
That is why there is no default. With ten minutes, say, every person at a terminal would wait for them, and a slow rollout would still miss them. Founding at once cannot be made safe: two runs on empty disks differ only in their time.

A first start from the cluster's own writable folder still founds, which `cluster` relies on. A server must not be given `ca.key`.

`found --at` still exits with 0 where the cluster stands, and a server with a history ignores `new-cluster`. Refusing those would fail a job, or stop a server, that founds nothing.

**Variables.** Each option of `server` has one. The keys and tokens have none of their own: they lie beside `config.json`, which is how orchestrators mount secrets. Naming `ca.pem` elsewhere would also have made a server's folder look like a
cluster's own that has no TLS, and so found by itself.

**Test.** `OrchestratorTest` repeats one order on empty disks, and then on the true ones.
