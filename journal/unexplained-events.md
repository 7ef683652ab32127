# Events that were seen and not explained

An independent review of `0922da71` listed thirteen. This is what a second look found.

| event | now |
| --- | --- |
| Two restarts for a spill gave `null` as their reason. | [Explained, and fixed](bugs/spill-restart-says-null.md). |
| A client of `transpose` had not exited 50 s after its last result. | Not reproduced. In 25 submissions of a smaller one to three nodes on a busy machine, it exited after 0.7 to 2.4 s. |
| Four restarted voters waited for the fifth. | See [the wait for a dead voter](../docs/failures.md#not-covered), which a script shows each time. That it was the cause then can't be shown, since the leases were not recorded. |
| A run saved nothing for 80 s, through six recoveries. | Not reproduced. By reasoning, [faults that each come before the last replay has caught up](bugs/replay-that-never-catches-up.md) do that. |
| Healthy nodes were suspected on hundreds of machines. | Not reproduced at that size. [One way](bugs/lull-in-an-overload-evicts-a-healthy-node.md) was found in the simulator, and fixed. |
| A fetch took 14.5 s after a cut, and some hops take 0.4 s. | Not tried, since they need separate machines. [Slow detours](bugs/restless-placement-and-slow-detours.md) made simulated calls wait 4 to 7 s after a cut, which may be related to the first. |
| Nobody found a leader for 22 s after a restart of 160 nodes. | Not reproduced. In four simulated power cuts of 160 nodes, all had joined again within 1.6 s. The simulator has neither Ratis nor the start of a JVM. |
| A node stayed suspected for 15 s after resets on a grid. | Not reproduced. Six simulated grids of 36 nodes each had a third of their nodes reset ten times, and nobody was suspected. |
| The check of protobuf gave no verdict in a minute. | [Reproduced, and fixed](bugs/protobuf-gets-no-verdict.md). |
| Pins alone may fill a backlog of a few kilobytes. | Not tried. A node's backlog is a quarter of its heap, so only the simulator has one so small. |
| Three runs ended without results, and manifests differed in an audit that was void. | Not tried. Their records are gone. |
| Every report said idle while 50,000 holders had work. | Not tried. By reading, a shard's status stays idle from the end of one slice to the end of the next, even if mail has come, so one long slice would explain it. Such reports only call for a checkpoint, and the end of a run is judged from checkpoints. |
| A stopped rewiring process ended by itself, in a test. | Not tried. |
