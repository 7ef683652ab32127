# One broken link stopped three nodes, if it broke while the third restarted

**Found by** [random schedules with wider faults](../ten-thousand-schedules.md), in the simulator.

**How it showed.** One of three voters was killed, and the other two became a pair 0.1 s later. The link between those two then broke for good. The third came back at once and reached
both, but had no seat. Each log said to start the node at the other end, which was running.

**Cause.** Raft's calls went only directly, and only a leader can give out a seat. A group drops a dead voter at once so that [another may restart](one-dead-one-restarted-stops-cluster.md).

**Fix.** One of a pair that has had no leader for 3 s greets the other (`PairLink`). If that fails, it tries again through the first voters, and through the last four nodes that asked it for the leader.
Its Raft calls and surveys then go through the first that succeeds, until the link is whole or the pair has become three. The same holds in a change from or to a pair.

**Why that is safe.** No rule of voting, reopening or leading changes, so the model has nothing new to check: in it any step reaches any set of nodes already. The third node passes on bytes, and is never counted.
It can lose a call, or hold it up while it is paused. A late request meets the same fence and terms as one from a paused sender, and a late answer finds that its call has timed out. Both hops are within one era.
An offer of a seat takes no detour, since one that came very late could make a seat twice.

**Test.** `BrokenLinkTest` in the simulator, and `PairLinkTest` on Ratis. In 274 more schedules the link broke one way or both, either end restarted or not, and the third node came back whole or empty. Each committed within 11 s of its return.

**Cost.** One new kind of request. A pair without a leader sends a few more greetings a second. A third node that never joined, and knows only the voter with the shorter log, is of no help.
Larger groups take no detour. By a tester's reading, four voters could need one if one is dead, the link between two others is broken, and the last lags. That was not staged.
