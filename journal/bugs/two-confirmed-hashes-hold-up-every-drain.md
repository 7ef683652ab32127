# Two confirmed hashes for one name held up every drain, and all collection, for good

**Found by** a tester of the store, by reading. It takes a faulty machine and two histories.

**How it showed.** Each history had saved a result under one name, with different bytes. The recovery left it out, and from then on no node could be drained or removed. Each was told to recover again, which changed nothing.

**Cause.** Every index still counted the name as confirmed, so every disk knew more than the ledger. [That holds up all drains](disputed-result-holds-up-every-drain.md), since any disk may have a copy that it can't name.

**Fix.** The recovery tells each disk both hashes (`ResultIndex.dispute`). Its index then names both, so neither is ever collected, and no longer counts the name as confirmed. Only a disk that has a copy stays ahead, and it leaves
by `remove --lost`, which keeps its folder. A disk that missed the recovery holds up the others until the next.

**Test.** `LeavingDisksTest.twoConfirmedHashesForOneNameHoldUpOnlyTheDisksThatHaveACopy`, which fails without the fix.

**Cost.** A new request, and a new kind of record in the index, in the old shape.
