# Two disks that denied their blobs stopped all saves, though three voters were sound

**Found by** the cluster simulator, once, with a dead voter.

**How it showed.** A denying disk takes a write, and then says that it lacks the blob. Whenever two of five voters were such, no run ended: 12 of 12 schedules, with five to seven nodes. The dead voter mattered only where a denying spare took its place.

**Cause.** The leader had the blob stored again, and `Put` chose the same four of the five voters, which gave two sound copies each time.

**Fix.** A shard, coordinator or client that must store a blob again asks its holders, and shuns those that deny it. The next puts then try the other disks first.

**What is no bug.** With a dead voter and a denying one among four, a run waits, since no majority can hold its results. `status` names the disks.

**Tests.** `CustodyTest.aRunEndsThoughTwoOfFiveVotersDenyHavingItsResults` and `soItDoesIfAThirdDiesAndASpareTakesItsPlace` fail without the fix. So does `StoringAgainTest.disksThatDenyHavingItArePassedOver` without the client's part. None of this was staged on real disks.

**Cost.** One more question to each holder of a blob that is stored again. No format or message changes.
