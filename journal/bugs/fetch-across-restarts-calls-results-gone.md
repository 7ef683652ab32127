# Across two restarts, `results` said that saved results had no intact copy

**Found by** a tester of the promises, once, in the scenario `dealt_outages` at `6f40b962`.

**How it showed.** All seven nodes were restarted, and six of them again 8 s later. A `results` that spanned both said that 12 results had no intact copy on a live node. Another client fetched them 2 s later.

**Cause.** It was reported as a fetch, but the record shows a listing: it has no files, and neither of the warnings that `--out` would have printed. So it is
[the earlier bug of listings](results-called-lost-just-after-a-restart.md), whose fix came after that commit. That fix left two ways to the same answer, and both were reproduced.

- A new leader suspects a restarting node within a second or two, and was sure of a loss after 3 s. The node may take longer to start.
- If a live node had said nothing of its disk for 20 s, the client reported the leader's unsure answer as a sure one.

**Fix.** While any node is down, a leader is not sure until it has led for 15 s. A listing that is still unsure after its wait marks the results as unreachable, and says that a node has yet to say what its disk holds.

**Tests.** `TrueListingsTest.norIsOneThatJoinsSomeSecondsAfterAnElection` and `RunsInTroubleTest.aLiveHolderThatSaysNothingIsNotSaidToLackItsCopy` fail without the fix.
Chance alone did not repeat it: six double restarts of five node processes, under about 45 listings, gave no such answer at `12a9e77c`, or just before this fix.

**Cost.** Just after an election, with a node down, `results` takes up to 12 s longer to report a true loss. No format or message changes.
