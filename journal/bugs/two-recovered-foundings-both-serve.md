# Two foundings that have each had a recovery both go on serving

**This bug is open.** No fix was tried, for lack of time.

**Found by** a tester of [the fix for two foundings](recovered-second-founding-loses-to-the-old-side.md).

**How it showed.** A cluster, and a second founding out of its reach, each had a recovery that kept its group. After they met, both leaders answered, each with its own run 1, and the founder's node changed sides about once a second.
That happened in four tries of five. No run was lost, and another recovery united them.

**Cause.** In `Registrar.meetOtherFounding`, a leader whose ledger has had a recovery takes in the other's nodes. Here both do, and nothing breaks the tie.

**A possible fix.** A request to join does not say whether the node's founding has had a recovery, and to add that changes the protocol. A leader could instead close its group when a node that it has taken in comes from the other founding again.

**Test.** `TwoFoundingsMeetTest.onlyOneTakesInTheOthersNodesIfBothHaveBeenRecovered` is expected to fail. It asks the two leaders directly, since a real meeting sometimes ends well by chance.
