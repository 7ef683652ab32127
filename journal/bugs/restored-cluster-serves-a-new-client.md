# Machines that are restored whole serve their older state to a client with no record

**Found by** an independent review, which saw that the manual had turned this bug into a limit, and its tests into assertions of the loss.

**How it showed.** All voters came back from a backup with their notes. A client with an empty home, as every fresh container has, was served. Saved runs were missing, and their numbers were given again.

**What we tried.** A client now keeps its position in the cluster's folder too (`ClientMemory.Shelf`). So a job with a fresh home, or another user, is refused if that folder lasts and can be written.
`RememberingClientTest.soItIsByAJobWithAnEmptyHomeWhoseFolderHasSeenMore` fails without that. It costs a second synced file for each reply that follows a change, and a listing of that folder for each request.

**No fix is possible for the rest.** Take a backup at time 0. In one history the power fails then, and the machines start an hour later. In the other they save runs for an hour, and are then restored and started.
Every file and memory of theirs is the same in both, and so is all that a client has whose home and folder are from before time 0, or are new. They must serve that client in the first history, so they do in the second. Only a record outside both, which is what an archive is, can differ.

The same argument covers two machines that go back to a time when they were two of three voters, founders that lose all their folders within the permit's hour, a voter that is restored with its memory, and a folder that has voted as a copy at the same address.
In each, the nodes that answer hold what they would in a history with no loss. Founding by a command that is run once would end the second, but only by taking `--found` from every script that follows the manual.

**Tests.** `OpenGroupBugsTest.norDoTheyServeAClientThatHasSeenNothing` and `norDoTwoMachinesOfAGroupThatHasGrownSince` ask for the refusal again, and are expected to fail. So does `WorkerNodeTest.soDoesOneThatNeverReachedIt`, for a second founding on real processes.

## A client with a record
Two restores fool even that. They are the open bug `restore-passes-for-a-later-state`, with two cases in `ClientMemoryTest`.

**A recovery on a clock that was ahead.** A client must accept a later recovery that somebody else has made from any older backup, or readers could never go on. A backup of an earlier recovery on a fast clock has the same bytes as such a later one on a sound clock, once that time has come.
Neither branch knows of the other, so only clocks can order them, and no fix is possible. Refusing a recovery that is dated in the client's future would only put the acceptance off, and would make every client's clock matter.

**A leader that is restored with its memory and its clocks** goes on under the same name, and reaches the client's version by other entries.
`554250a5f` ended that, and the next commit removed it. Each entry gave the history a new nonce, a hash of the entry and the nonce before, and the leader of the first test then no longer passed.
But the history took 14 bytes for each entry, 427 kB after 30,000, and never shrinks. It is in every snapshot, and each node keeps the list of nonces on its disk. After 10,000 entries, applying one took 58 µs of the thread's time rather than 17.

No design with a bounded state can do it. A client may come back with the position of any earlier version, and must be accepted. The restored leader could have parted from its history at any version, and the positions of the lost branch are then drawn just as the true ones were.
So the leader's state must tell the true position from a false one at each of `n` versions. That is a filter for a set of `n` random members, which needs at least `n` bits to reject even half of the others. A client can't carry the proof in its place, since it was not there for the later entries.

| bounded option | why not |
| --- | --- |
| Only the latest hashes, in the leader's memory | A client that comes later, or after an election, is fooled as before. |
| A new draw from time to time | Each draw stays in the ledger's list of leaders, and a snapshot brings the generator's state back too. |

## Holds and cancels
No disk from before a hold or a cancel can know of it. `hold` and `cancel` now note them in the user's state folder (`RememberedHolds`), and a recovery by that user takes them as it does an archive's.
`RememberingClientTest.aRecoveryTakesTheHoldsAndCancelsThatItsUserHasMade` fails without that. It costs those two commands one more request and one synced file.

If another user made the change, and there is no archive, the recovery has the same disks and files as if nobody had. So no fix is possible, and deletions wait for a confirmation. That is the open bug `recovery-forgets-holds-and-cancels`, whose test is `DeletedRunsTest.aHoldOutlivesEveryDiskThatKnewIt`.
