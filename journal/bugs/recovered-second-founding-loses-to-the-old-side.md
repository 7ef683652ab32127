# A recovery that kept a second founding did not fence the first

**Found by** a tester of recoveries.

**How it showed.** A cluster's only founder was replaced with `--found` left on, while it and the operator were cut off from the other three voters. A recovery kept the second founding, and a run was saved there.
When the cut healed, the recovered leader stopped leading. The old side served without that run, and its key started a second one. That happened in two tries of two.

**Causes.**

- A leader heard of another founding only when one of its nodes asked to join, and a node that has a leader never asks. Gossip of another history was dropped in silence. So both sides served, recovered or not.
- The first replicas have the same ids in every founding. The old leader's appends thus reached the new founder's replica, with a later term, and deposed it.

**Fix.** A node that hears gossip of another founding asks that one's leader to join (`OtherFoundings`). If that has been recovered, the node changes over with its runs. If not, the request closes that group, and the node answers the gossip, so that its own leader is asked in turn.
A leader keeps calling the nodes that it has turned away, since a stray founder may elect itself afterwards, at an address that nobody gossips to. Such a node no longer stops, which never closed the rest of its group.

A first replica refuses a leader that its log does not name, until it has voted in that term or its node follows that leader (`CarriedRpc`). To Raft that is only a lost message.

The first idea was that a recovery of a second founding should always make a new generation. But a recovery that reaches no old node can't tell that it has a second founding before it, and a new generation ends a sound cluster's runs.

**Two neighbours** were found by reading, and are fixed too.

- A recovery that found two groups always made a new one, so a stray founder ended the sound cluster's runs. If only one group has unfinished runs, the other's nodes are now first asked to join that.
- Only the leader that a recovery had told admitted other foundings, so an election cut the recovery short. It now tells the leader in every round.

**Test.** `TwoFoundingsMeetTest`, `UnknownLeaderTest` and `SecondFoundingTest.aRecoveryTakesThatNodeInThoughTheLeaderChanges` fail without the fixes.
On four real processes with a cut link, the old side served alone before the fix. It now joins the recovered side, and the key names its run.
A related lead, that old voters which were paused during the recovery don't join, did not repeat: they joined in one try before the fix and in one after it.

**Cost.** A stray founder that has elected itself now closes the sound cluster to clients as soon as they meet, until a recovery. A first replica that has missed both a change of voters and the election follows the new leader a little later, once its node has that one's view.
No message has changed. Until a call passes between them, both sides still serve, as [a majority that is cut off from a recovery](recovery-cannot-fence-a-cut-off-majority.md) does.
