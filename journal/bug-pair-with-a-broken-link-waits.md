# One broken link stops three nodes, if it breaks while the third restarts

**This has not been mended.** Nothing is lost, but the cluster has no leader until the link is whole.

**Found by** [random schedules with wider faults](ten-thousand-schedules.md), in the simulator.

**How it showed.** One of three voters was killed, and the other two became a pair 0.1 s later. The link between those two then broke for good. The third came back at once and reached
both, but had no seat. Each log said to start the node at the other end, which was running.

**Cause.** Raft's calls go only directly, and only a leader can give out a seat. A group drops a dead voter at once so that [another may restart](bug-one-dead-one-restarted-stops-cluster.md).

**What was tried.** Nothing. By reasoning, a fix is possible: Raft's calls would have to take a detour, as a survey does.

**Test.** `BrokenLinkTest`, which is expected to fail.
