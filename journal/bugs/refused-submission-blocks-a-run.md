# A refused submission's garbage kept a sound run waiting for ever

**Found by.** An independent review.

**How it showed.** A submission filled three small disks and was refused. A run that needed 6 MB then waited until it was
cancelled.

**Cause.** Orphans were collected only while no run was running, since a run might have been about to name any of them.

**Fix.** Whoever names a blob now holds it first, and stores it again if it has gone, as for [the result whose copies were
gone](saved-after-its-copies-are-gone.md). So orphans are collected whatever is running, among them the plans and packs of
runs that have ended. A client whose upload fails tells the leader, and its blobs go at the next survey, unless something else
names them. Those of a client that was killed still waited for 30 minutes, which each restart of their node began again.

They now wait for one minute on a disk that is full and [settled](deleted-data-stays-on-disk.md). A live client holds its blobs every 5 s.
A settled disk also [keeps a blob's age through a restart](killed-clients-upload-blocks-a-run.md).
`RepairerTest.aKilledClientsUploadGoesSoonFromADiskThatIsFullAndSettled` fails without the first. It costs a field in a survey's answer, and a client that stands still for a minute beside a full disk must store its blobs again.

**Test.** `RepairerTest.anOrphanIsCollectedWhileARunIsRunning`, which fails without the fix. `onlyWhatNothingCanNeedIsCollected`
demanded that any orphan stay while a run was running; it now demands that of one which is about to be named.

**Cost.** A new request from the client.

**A live run loses nothing in that minute, by reading.** A whole result is labelled as it is stored, so the index keeps it while it waits for a twin or a replay. A chunk's bytes stay in its shard until the ledger has it.
An outcome and a rewired run's packs are named only after their holders have been asked. So a collection can cost another upload, and no more.
