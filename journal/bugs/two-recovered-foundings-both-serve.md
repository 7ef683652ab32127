# Two foundings that had each been recovered both went on serving

**Found by** a tester of [the fix for two foundings](recovered-second-founding-loses-to-the-old-side.md).

**How it showed.** A cluster of four and a second founding of three, out of its reach, each had a recovery that kept its group. When the cut healed, both leaders served, and the founder's node changed sides about once a second. That happened in four tries of five. No loss was seen.

**Cause.** A leader that has been recovered claims every node of another founding, and the node always gave way, without answering the gossip. Only the founder's address was in both rosters, so no other node heard of the other side.

**Fix.** The number of the history breaks the tie (`OtherFoundings`). A claimed node stays if its own side has been recovered too, has a leader, and has the higher number. It then answers the gossip, so that the caller comes over with its runs.
A node that doubts its leader gives way as before, since a recovery must be able to take in what is left of a dead group.

**Test.** `OtherFoundingsTest.ofTwoRecoveredFoundingsOnlyTheLowerGivesWay` fails without the fix. On six real processes the sides now united in five tries of five, with three or four change-overs.

**Cost.** Chance decides which side goes on, not its size or its work. The other's running runs end, and its saved ones are listed again after a recovery. No message has changed.
