# A large case could get the archive killed

Status: fixed. **Found by** a model's review of the code.

**How it showed.** It was read, and not shown: no container was run.

**Cause.** The archive may take 60% of memory, and a case's process took up to 50% beside it. That process asks the kernel to kill it first, but Kubernetes sets `memory.oom.group`, which kills both.

**Fix.** A case's heap is what the archive's largest heap leaves, less 256 MB and a twentieth for the two JVMs, and at least 64 MB. One that needs more is refused with that figure. Shrinking the archive's heap would have risked the evidence to serve a question.

**Cost.** By default a case has about a third of the machine, and not half. A lower `-Xmx` for the archive gives it up to half again.

**Tests.** `CaseProcessTest.aCaseFitsBesideTheArchivesFullHeap`.
