# A copy keeps the seat of a pair

**This bug is open.** Nothing is lost by it.

**Found by** a tester of the control group.

**How it shows.** One of two voters is down, and a copy of its folder is started at another address. The original is then turned away, and told to stop the copy first. If that is done, there is no leader.

**Cause.** It came with [letting one of two voters move](bug-one-of-two-voters-cannot-move.md). The copy has taken a new seat, which the original's folder lacks, and a pair bears no loss.

**A way to fix it.** Let a folder with the same identity answer for the silent seat, as one with the same seat does. That has not been tried.

**Test.** `OpenGroupBugsTest.oneOfTwoVotersMayTakeItsPlaceBackFromACopy`, which is expected to fail.
