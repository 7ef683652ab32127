# A tombstone that returns deletes a held run

**Found by** an independent review of the documents' warnings. This page also covers `holds-merge-by-client-clocks`, and the holds of `recovery-forgets-holds-and-cancels`.

**How it showed.** A recovery missed a deletion, the run was held, and a disk with the tombstone then deleted it. A release in a lost history lifted a newer hold if its client's clock was ahead. A release that a recovery missed was never repeated.

**Cause.** Nothing said whether a deletion or a release had known of a hold. Letting any hold win is no cure: an old disk with a hold that was later released would bring a deleted run back.

**Fix.** `Holds` is an observed-remove set. A hold is named by its leader's draw and a number, and a release adds the names that it saw to ranges. The set is a part of the `Tombstones`, so whoever knows of a deletion knows of the releases
before it. A hold that still stands was thus unknown to the deletion, and the tombstone does not cover the run until it is released. `hold` now waits until a majority of the voters' indexes have it.

A hold of version 0.2.0 has no name. The ledger gives it one [as soon as this build leads](missed-old-hold-loses-to-a-tombstone.md), and before it takes a disk's tombstones. That is made of its run, reason and time, so every history gives the same.
The first fix drew a new name, and a tester showed that a released hold then brought its deleted run back (`DeletionsTest.aHoldOfVersion020ThatAnotherHistoryReleasedKeepsNothing`). A new control group that meets such a hold and a tombstone
at once still leaves the run out, since that is how a hold, a release and a deletion look on disks of different ages.

**What stays, by reasoning.** Disks that are all from before a hold, a cancel or a drain are the same whether or not it happened, so no recovery from them can know of it. A new control group has the retention rule off on purpose:
the rule on an old disk may be shorter than the latest, and would delete early.

**Tests.** In `DeletedRunsTest`, `aHoldKeepsARunFromADeletionThatARecoveryMissedUntilItIsReleased`, `aDiskThatARecoveryMissedRepeatsARelease` and `aReleaseLiftsNoHoldThatItDidNotKnowOfWhateverTheClocksSay` failed before.
`aHoldThatWasReleasedKeepsNoDeletedRun` guards the other side, and `DeletionsTest` has a twin with a hold of version 0.2.0.

**Cost.** Two entries and a stored field. A hold waits for a sync on the voters, and has each index written anew, as a deletion does. Each status carries the tombstones and the holds.

**Open** as `recovery-forgets-holds-and-cancels`. `DeletedRunsTest.aRecoveryFromAnOlderDiskKeepsAHold` is expected to fail.

**That argument did not cover servers that were up.** One that did not vote heard of a hold or a cancel about a second after the client, so a recovery from it undid them. Both now wait until every live server has synced them, or has failed to in 2 s.
Both cases of `ConfirmedChangesTest` fail without that. What is left is a disk that was out of reach or unwritable then, or is restored from before. To cover the first, no hold could be confirmed while any server is down, and nothing covers the second.
Drains are another matter: a new control group knows none, from whichever disks, as [the manual](../../docs/recovery.md) says.

**Ended** as a loss: [deletions wait for an operator, and the witness keeps holds and cancels](../restores-and-fences.md).
