# A run was accepted after `remove` had taken its program

**Found by.** An independent review.

**How it showed.** Four nodes of seven were removed while a client was uploading. The submission was accepted, and the run failed
for want of its initial state.

**Cause.** A drain waits only for what the ledger names, and the leader took the client's lists of holders as they were.

**Fix.** The leader asks the holders before it accepts a submission, as for [the result whose copies were
gone](saved-after-its-copies-are-gone.md). That covers the plan, the packs, the jar and the hashes of the input, and a disk
that has come back empty. Copies on draining nodes are not enough, and a drain waits for any entry whose copies were counted
before it began. The client stores again what the leader names, and fails after twelve rounds.

**Test.** `LeavingDisksTest.aProgramThatIsOnlyOnNodesThatHaveLeftIsNotAccepted`, which fails without the fix.

**Cost.** One more round trip for a submission. Holders read back what was stored over 10 s before.
