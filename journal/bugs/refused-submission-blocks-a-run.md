# A refused submission's garbage kept a sound run waiting for ever

**Found by.** An independent review.

**How it showed.** A submission filled three small disks and was refused. A run that needed 6 MB then waited until it was
cancelled.

**Cause.** Orphans were collected only while no run was running, since a run might have been about to name any of them.

**Fix.** Whoever names a blob now holds it first, and stores it again if it has gone, as for [the result whose copies were
gone](saved-after-its-copies-are-gone.md). So orphans are collected whatever is running, among them the plans and packs of
runs that have ended. A client whose upload fails tells the leader, and its blobs go at the next survey, unless something else
names them. Those of a client that was killed still wait for 30 minutes, which a restart of their node begins again.

**Test.** `RepairerTest.anOrphanIsCollectedWhileARunIsRunning`, which fails without the fix. `onlyWhatNothingCanNeedIsCollected`
demanded that any orphan stay while a run was running; it now demands that of one which is about to be named.

**Cost.** A new request from the client.
