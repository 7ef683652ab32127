# Surplus copies were never dropped

**Found by** a tester of the operator's tools.

**How it showed.** A result that was copied while one of its holders was away still has four copies when that is back. Uploads that stall leave a fourth too: a run of 400 results on busy cores, with no fault, had 1,582 copies in place of 1,200.

**Cause.** Repair only adds holders, and collects only the blobs that nothing names.

**Fix.** `Trimmer` surveys a disk, has the holders that are to stay read their copies back, commits that the disk is no holder, and then has it delete each copy that nobody has written or asked for since the survey.
That stamp, which the collection of orphans already used, answers each danger that had kept this open:

| danger | why it can't lose a copy that is needed |
| --- | --- |
| Two deletions count on each other's copies, as a deposed and a new leader's may | The one with the later survey asks its holders after both surveys, which voids the other's deletion of any of them. |
| A drain has counted the copy | It read the copy back either after the survey, which voids the deletion, or before, and then the leader knows of the drain when it checks the policy for the commit. |
| A save has counted the copy | The same bytes stay on a full set of holders, all on record. |
| The leader was restored from a backup | It too leaves a full set that it has just had read back. Nothing is trimmed while a disk knows more than the ledger. |

Of a disk that was away and its stand-in, the one that was away loses the copy, so a node that keeps pausing costs one round of copying and not one each time.

**Test.** `RepairerTest.aFourthCopyGoesOnceTheHolderThatWasAwayIsBack`, `twoLeadersNeverDropTheCopiesThatEachOtherCountsOn` and `noCopyGoesWhileOneThatIsToStayCanNotBeReadBack`, and a schedule of pauses in `DurabilityTest`.

**Cost.** Each dropped copy costs a reading of the five that stay. Each batch of up to 2,000 takes one pass over the ledger's results on every voter.
