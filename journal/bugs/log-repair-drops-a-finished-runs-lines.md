# Repair destroyed lines of a finished run's log

**Found by** a tester of [the fix that added log repair](program-logs-can-be-lost.md). No release had it.

**How it showed.** Six nodes kept a log of 25,800 lines. After each was restarted in turn, about 22,000 were left, and the warning spoke of 122,206 dropped ones. Some runs lost nearly 100 lines before any restart.

**Causes.**

- A node that stood in for a keeper made room by dropping the oldest quarter of all that it had of the run. Every keeper dropped the same lines.
- Ranking the keepers gives some nodes copies from more than two others, and those pushed out the node's own lines.
- Dropped copies were counted as lost lines, and each node that stopped passed its count on to others, whose counts a client added up.
- The tester also suspected, rightly, that repair made an old run's file seem recent, and deleted other runs' files to make room.

**Fix.** Repair takes only spare room, in a run's log and in the folder. A node with none answers `LogFull`, and the next in rank is asked instead. If that one is full too, a drain
does not wait, since logs are bounded. A node's own lines and its copies each have a limit of their own. A leaving node reports what it has dropped or could not place under
its disk's number, and a client counts that once, and only while that disk does not answer. A repaired file is dated by its last line.

**Test.** `FullLogsTest` and `LogBookTest.copiesPushOutNoneOfANodesOwnMessages` failed on the code before. `LogBookTest.repairDeletesNoOtherLog` fails with its check taken out.

**Cost.** Flooded logs can take twice the memory: a thirty-second of a node's heap. There is a new reply, and a new field in a stored log, which is empty in older files.

**What remains.** A stand-in keeps its copies after the keeper returns, so it may decline later ones. Copies count towards the folder's limit, so a new run may delete the oldest log sooner than it would without them.
