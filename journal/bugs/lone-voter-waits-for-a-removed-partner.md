# A lone voter waited for a partner that had been removed

**Found by** [random schedules with wider faults](../ten-thousand-schedules.md), with the seed 5200002984.

**How it showed.** A lone voter offered a seat to a node, which was removed before it had taken that. The voter was then restarted, and waited for good for the removed node's answer.

**Cause.** [It had noted that node as its partner](lone-founder-second-history.md), and takes the note back only when the offer has failed. A removal looked only at the seats. The same moment came after each pair had shrunk to one.

**Fix.** A node is not removed while a lone voter's note names it, or is being written for it. The note, and the wait that it causes, are unchanged.

**Test.** `QuorumTest.aLoneVoterDoesNotWaitForAPartnerThatWasRemoved`.

**Cost.** Such a removal may take 10 s longer, and waits if the voter can no longer write to the cluster's folder.
