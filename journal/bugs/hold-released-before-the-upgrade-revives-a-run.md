# A run that version 0.2.0 held, released and deleted came back held

**Found by** a tester of the holds. It came with [the fix that lets a hold outlast a tombstone](old-tombstone-beats-a-hold.md), whose bug lost data and was worse.

**How it showed.** A voter was down while version 0.2.0 released and deleted a run. This build recovered the cluster from that voter, and the others returned. The run stayed, held.

**Cause.** A tombstone of version 0.2.0 names no released holds, so the stale hold counted as unknown to the deletion.

**Rejected.** Tombstones could say which build wrote them, and those of version 0.2.0 could win. But the ledger gets the same record and the same tombstone if that version held the run after a recovery that had missed its deletion, and that held run would be lost.

**Fix.** Version 0.2.0 wrote each hold and release to the log of changes, which every server keeps for good. As a folder of format 8 or earlier is imported, `OldReleases` turns those lines into released names in its index, from where they spread as any others do.
A hold counts as released if the log has its run and its reason, and it is older than the run's record on that disk. If the disk has no record of the run, and has deleted any, the last such line must be a release that was done, and the hold no later than that.
The first fix took any last line. An independent review saw that a disk with a damaged index would then lift a hold that was in force (`OldReleasesTest`).

**What stays, by reasoning.** For a deleted run that compares a client's clock with a leader's. If the client's was ahead by more than the hold lasted, or the release's outcome was never logged, or the reason was so long that the log cut it (about 350 characters), a stale disk still keeps the run, held.
If a client of another history held the deleted run again for the same reason, with a clock that was still before the release, the run goes, as it did in version 0.2.0.

**Test.** `HoldsOfVersion020Test.aRunThatWasReleasedAndDeletedStaysDeleted` fails without the fix, and `unlessAnotherHistoryHeldItAfterwards` guards the other side. They replace a test of the ledger alone, which can't tell the two apart.

**Cost.** An import reads the folder once more if its log of changes has a hold. Each hold from before the upgrade leaves a range in the tombstones. No format or protocol changes.

**Open** as `old-holds-go-by-the-clock`. `HoldsOfVersion020Test.evenIfThatClientsClockWasBehind` is expected to fail. It shows the lost run, and not the one that stays.

**Ended** by taking that fix out: [a doubtful hold now stands, and is listed](../restores-and-fences.md#old-holds-and-erased-workers).

## Why it stays open
That ended the loss, and brought the first bug back. It breaks the promise that a deleted run does not return with an old disk, so it is listed as `deleted-run-comes-back-held`.

No rule ends both. In one history a run is held at time 1, and released and deleted at time 2, while a disk is away. In the other, that disk is also recovered by itself, and a client whose clock shows time 1 holds the run again for the same reason.
Version 0.2.0 gave a hold no name, so the disks have the same records of it in both. The run must go in the first, and stay in the second. We keep it, since a second deletion costs one command, and a lost run can't be had back.

`HoldsOfVersion020Test.aRunThatWasReleasedAndDeletedStaysDeleted` is expected to fail. It differs from `evenIfThatClientsClockWasBehind`, which must pass, only in the date of the hold.
