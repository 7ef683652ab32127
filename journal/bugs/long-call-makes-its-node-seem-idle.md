# A node in a long call seemed idle, and was given a lost shard

**Symptom.** `LongCallTest` saved no result in 30 s after a kill, though the shard in the long call had had nothing from the lost one.

**Cause.** A turn's time is counted when the turn ends, so a shard in a call that can't be suspended reported no load at all. Its node then
seemed the idlest, and got the lost shard. That node's only worker was in the call, so the shard never started, and no result is saved until
it has. Other changes shifted the test's schedule, so that the loss was now found after the first loads had been measured.

**Fix.** The host already knows of such a call, since it answers the replay check for the shard. It now also reports the shard as busy for the
whole window, and as too dear to move, since a move would lose the call.

**Left.** A loss that is found before the call has shown in a measurement, which takes about a second, can still go to that node. The shard
is then [moved on](lost-shard-goes-to-a-node-in-a-long-call.md).
