# A drain ended with one copy on the nodes that stay, if another was down

**Found by.** A tester of the operator's tools and the clients.

**How it showed.** One node of three was down while a run was saved. A drain of a second exited with 0, with the results on only
one node that stayed.

**Cause.** The number of copies to leave followed from the machines that stay and are live.

**Fix.** It follows from all the machines that are neither draining nor retired. When one of them returns, the leaving disk is
surveyed again, for what was saved meanwhile.

**Test.** `LeavingDisksTest.aDrainWaitsForAMachineThatStaysAndIsDown`, which fails without the fix.

**Cost.** Such a drain waits until the other machine is back, is replaced or is removed.
