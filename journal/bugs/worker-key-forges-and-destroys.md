# A worker's key could destroy saved runs

**Found by** an independent review of the documented limits. Reading every use of a routed frame then found five ways, where the manual implied one.

| way | how it showed, with one real server and a worker's certificate |
| --- | --- |
| It orders a disk to drop its copies. | The result could no longer be read. |
| It has a disk note a result as saved. | A recovery added it to a finished run. |
| It sends the leader an index with tombstones, releases and settings. | The leader deleted a held run. |
| It shows a recovery such a disk, or one with other bytes or another end of a run. | The run or its result was left out. |
| At the corner of a path, it answers for a disk or for the leader. | This one is reasoning: the leader would drop the last true copies, and a server would take its tombstones. |

It could also read and forge the log of changes.

**Cause.** All of these follow the grid, where a frame has no certificate, and a recovery never asked whose disk it was reading.

**Fix.** [A frame now shows](../a-workers-word.md) whether a worker has handled it, and none of these counts if one has. A recovery asks each node for a server's answer first, and takes from a worker only what adds to the servers' knowledge.

**Test.** `WorkersKeyTest` has the first four ways and the log, and `ViaWorkerTest` the fifth. `IndexExchangeTest` has an honest worker whose tombstone is not taken.

**Cost.** See the design. The protocol has one more bit and one more field.

## Left

This is the open bug `worker-key-forges-results`. A worker runs shards, and a result is whatever its shard says. No signature could help, since the key that would sign is the stolen one.
Only computing again on other machines tells, which `verify` does. Its holder can also fail runs, have checkpoints dropped, and halt the group by claiming a later history.
