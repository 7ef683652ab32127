# A leader whose log blocked stopped the cluster

**Found by** an independent review.

**How it showed.** The leader's standard error was a full pipe, and a node joined. No client was answered, and no other voter took over.

**Cause.** The control thread wrote its lines itself, while Ratis's threads went on sending heartbeats.

**Fix.** A node's standard error goes through `LogBuffer`, which has a thread of its own and drops what does not fit. A node that restarts
itself or exits waits a second for it, and no longer. A control thread that is stuck in any other way
[cuts its node off](leader-whose-syncs-hang-stays.md).

**Test.** `BlockedLogTest`.

**Cost.** A thread and 256 KiB for each node. A node that is killed may lose the line that it was about to write.
