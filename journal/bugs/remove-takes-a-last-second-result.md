# `remove` retired the only disk with a result that was saved just before the voters failed

**Found by.** A tester of the store.

**How it showed.** A client was told that a result was saved, and its three holders were killed at once. Two lost their disks, and the
cluster was recovered from a node that knew the run but not the result. When the third holder returned, `status` did not warn, and
`idem cluster remove` of it exited with 0.

**Cause.** An index hears of a save a second or so late, and lists the result as unconfirmed until then. `Extent` counted only
confirmed results, so the disk did not seem to know more than the ledger.

**Fix.** An index also tells the leader the names of the unconfirmed results for which its disk has a file, in runs whose end it does
not know. The disk is ahead if the ledger lacks one of them in a run that was cut short, which is just when a recovery would add it.

**Test.** `LeavingDisksTest.aDiskWithAResultOfTheLastSecondStaysUntilThatHasBeenRecovered`, which fails without the fix.

**Cost.** An index's requests carry those names, and it looks for a file for each. Not measured. A result that was stored but never
saved holds up [its disks' drains](disputed-result-holds-up-every-drain.md) too, until a recovery has added it. So does one that no recovery can add, since its only copy can't be read or
the disks dispute it, until that node is stopped and removed with `--lost`.
