# A result that no recovery could add held up every drain, and all collection, for good

**Found by** a tester of the store, by reading.

**How it showed.** The disks gave two hashes for an unconfirmed result of a run that was cut short, so the recovery left it out. The drain of a node that had neither gave up after a minute, and told the operator to recover again.
By reading, an unconfirmed copy that can't be read did the same, and no garbage was collected meanwhile.

**Cause.** Any live disk that was ahead stopped both, since other disks may have copies of its results that they can't name.

**Fix.** An unconfirmed result is labelled on each disk that stored it, and no disk deletes what its index names. So it now holds up only those disks (`Extent.surelyExceeds`). They still wait, since either hash may be the one
that was saved, and the message names the way out, which keeps the folder. Two *confirmed* hashes for one name were [dealt with later](two-confirmed-hashes-hold-up-every-drain.md).

**Test.** `LeavingDisksTest.aDisputedResultHoldsUpNoDiskButItsOwn`, which fails without the fix. Collection asks the same question, and has no test of its own.

**Cost.** None.
