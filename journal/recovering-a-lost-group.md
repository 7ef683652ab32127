# Results outlive the control group

**Problem.** An independent test with real processes killed three of five voters. Every result was still on a disk, and
no command could fetch one, since only the ledger knew a blob's name. The same test restored all disks from a backup:
later runs were forgotten in silence, and their numbers went to new runs. Both are now in `RecoverCommandTest`.

Only the chosen options were built. The others were rejected by reasoning.

## Where the names live
- *Only in the voters' logs.* A result that was committed on three seats is lost with those three, and all are lost with five.
- *A small file beside each blob.* It costs a second sync on the path of saving, or it is no safer than an append. Repair
  would have to carry it, and a disk could not say what is missing.
- *Chosen: an index on every disk, fed from two sides.* The name travels with the bytes and is appended without a sync, so no
  round trip or sync is added. Each node also asks the leader, in the background, for what its index lacks of all runs. That
  confirms the names, covers repaired copies, and lets any one disk say what the others should hold. A recovery reads the
  surviving seats' logs too, since they alone are synced at the moment of saving.

[The sweep](disks-that-fail.md) later lost a name through that missing sync, so it is now made, side by side with that of the bytes.

One append took a median of 14 µs over 2,000, and 0.8 ms at the 99th percentile, on a busy machine. The first in a cold JVM took
26 ms. Each added about 150 bytes. The effect of the background requests and syncs on a large run was not measured. The leader gets at most about 50 a second.

A log does not say how much of it was committed, and a blob is stored before it is recorded. So a result counts as confirmed only if
a leader or a snapshot lists it, or its run is seen to finish. Dropping the others would lose results that were reported as saved, and passing
them off as saved would be a guess. They are kept, and marked.

## How the new group begins
- *Force a smaller configuration on the best surviving log,* as etcd's `--force-new-cluster` does. It needs a surviving seat,
  which may be behind what the disks hold. It would resume runs from checkpoints whose senders have since trimmed their logs.
- *Rewrite each data folder offline.* The operator would have to run a command on every machine, and carry files between them.
- *Chosen: a group of one with an empty ledger, filled by ordinary entries.* Growing to five seats is what any small cluster does, and
  the same entries add a late disk's runs to a group that works. An empty ledger takes every blob for garbage, so the group collects nothing
  until the recovery has ended, and a disk never collects what its index names. The price is that a cancelled run's last few unsaved results stay for good.

## Fencing
A new cluster id would have to be copied to every machine, and an old node would be turned away with its results.
Refusing only the join is too little, since an old leader could still offer seats and delete blobs. So the era is in the
greeting, and the node that is behind follows. It does so by starting again within its process, which is simpler to trust than resetting its
disk number, directory and seats one by one. A majority that meets no recovered node can't be fenced by any means, and `LostGroupTest` shows one serving until it does.

Three nodes with one dead and one restarted stay down until an operator recovers them. The restarted disk may be an old copy, and
the dead one the only other holder of an entry, so reopening by itself would be [the guess that seats exist to prevent](seats-and-fences.md).

## Run numbers
After every disk has gone back in time, nothing in the cluster can know it. Numbers from a clock would not repeat, but clocks
need not agree, and people type these numbers. So the identity is the random token that each submission already had, and the
number stays a convenience. The client's folder is the one witness outside the cluster, so it notes each submission.

## Measured
Eight processes with TLS, three of the five voters killed: the recovery took 11.5 s, of which 8 s is the wait to be sure that no leader
is coming. All 33 results of two runs came back identical. So did the 22 of a run on 24 processes whose five voters were all wiped. No recovery has been tried on
separate machines, or on more nodes than that.

## An independent trial
An operator who had read no code worked from [the manual](../docs/operations.md) alone, with three or five processes on
loopback, each with its own address and folder, and TLS. Each trial was made once, between runs, and results were compared with copies fetched earlier.

| Trial | Outcome |
| --- | --- |
| Three of five voters' folders destroyed | All 44 results came back, by luck: with three other disks away, a later recovery named some as missing. They were back once one of those returned. |
| Of three nodes, one dead and one restarted | All 44 came back. The dead one later returned, set its seat aside, and voted again. |
| All five folders restored from a backup | The older 12 came back, and the two later runs were named as forgotten, but only to the folder that had submitted them. |
| No cluster up | All 45 were read from the folders, which did not change. |
| Three full disks, restarted twice, then freed | Results could be fetched while they were full, and all 34 afterwards. New runs were refused until there was room. |
| One bit flipped in every file under 300 KB of one folder | The node joined as a new disk, and all 45 were intact. |

No result changed, a new run worked after each repair, and the manual was enough. These tripped the operator, and were changed:

- **A number could name the wrong run.** After the restore, a client with its own copy of the folder was given number 3
  again. Once a recovery had reported the old run 3 as lost, `idem results 3` gave the new one's results without a word. The
  number is now refused wherever the folder knows better. A warning would have been too little, since `cancel` takes numbers too.
- **A lost run's number was given out again** if the backup was restored a second time, since the lines that a recovery strikes
  out of `submitted` were no longer read. This was found by reading, after the trial, and then shown by a test.
- **A missing result** made `idem results --out` print one blob's hash and an empty list, with no names and no manifest.
- **A normal first start** warned that too few disks had answered "to be sure of what it saved", and pointed to a recovery.
  It now says whom it waits for. The first fix still warned as the last founder came up, since a node answers before it has
  made its seat, so the warning waits three seconds more. That wait was checked only by hand.
- **`no leader answered`** described only the first node. The manual said to start those that the logs name, but a voter
  that has not restarted names none.
