# `remove` retired both sound copies, since the node that stayed had a file of that name

**Found by.** An independent review.

**How it showed.** One byte of a result changed on one node of three. The other two were removed, with exit code 0, and the result
was lost.

**Cause.** A drain trusted surveys, which only look for a file's name.

**Fix.** `DrainAudit` has the nodes that stay read back every blob that the leaving disk holds, and counts only those copies, for
as long as the same process serves the disk. A corrupt copy is dropped by that reading, and repair replaces it. Each new command
reads again, unless it carries on with a drain that had not ended. What is saved during a drain must be on machines that stay
before it is recorded (`Custody`).

**Test.** `LeavingDisksTest.aRottenCopyIsReplacedBeforeTheSoundOnesLeave`, which fails without the fix.

**Cost.** A drain reads all that the leaving disk holds, on each other holder. While a node drains, a run waits if the machines
that stay are up but have no room for its results.
