# A drain waited for dead nodes without naming them

**Found by** [a review of wrong answers](../review-of-wrong-answers.md).

**How it showed.** One of three servers was down, and another was drained or removed. The command timed out, saying only that too few nodes had read back some blob.

**Cause.** A drain leaves two copies if two servers are to stay, and one that is down is to stay until it is removed. The message did not say so.

**Fix.** `DrainAudit` names the servers that are down when the others could never be enough, and says to start or remove them. A removal that waits for a majority names the voters that are down.

**The wait itself stays.** Without it the command would succeed with each new result on one disk, in a cluster whose operator has asked to keep two machines. Only the operator knows whether the dead one will return.
`LeavingDisksTest.aDrainWaitsForAMachineThatStaysAndIsDown` holds it to that.

**Test.** `LeavingDisksTest.itSaysWhichMachineItWaitsFor`, which fails without the fix.

**Cost.** None.
