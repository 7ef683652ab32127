# What a restore or a recovery may still undo

An independent review of the known losses found that three of our proofs of impossibility assumed a choice that we could change, and it found two cases that no proof covered.
This entry has the five decisions that followed. Unless it names a test or a script, an argument here is reasoning.

## Deletions after a recovery

**Problem.** Three voters were backed up, a run was held, and the data folders were restored. The recovery kept the group with its old retention rule, which deleted the run.
Turning the rule off after the backup ended the same way.

| option | verdict |
| --- | --- |
| Turn the rule off when a recovery follows a known loss. | `delete` would still take a run whose hold was lost, and an operator who sets the rule again is not asked about the holds. |
| Suspend all deletions when a loss is known. | Machines that go back whole show no loss, and the manual tells their operator to recover. That recovery would suspend nothing. |
| **Suspend all deletions after every recovery.** | Chosen. A needless recovery costs one more command. |

The suspension is a recovery's first entry, and not a new meaning of `EndRecovery`, since an old log with a recovery and then a deletion must replay as it was written.
It is a random number, which the confirmation repeats, so a request that is delayed past another recovery confirms nothing. The operator must name the rule to confirm it.
A client that has seen a later state suspends them too, since the rule would otherwise run on while that client is being refused. A reader can fake that, which costs an operator one command.
Tombstones that a returning disk brings still apply, since those deletions were confirmed before.

## The note of progress in memory

**Problem.** A local cluster's whole folder was restored without a reboot. Its leases said position 26, against 13 in the backup, and it served the older state.

| option | verdict |
| --- | --- |
| Take a lapsed lease for a note of progress. | A lease may cover an entry that only its own voter had. One stale disk, which the group must bear, would then close the cluster until a recovery. |
| A new file in `/dev/shm`. | That would be an eleventh record of whether a disk went back. |
| A new field in the memo. | An earlier build refuses a field that it does not know, and the memo outlives an upgrade that is called off. |
| **Have the note write the memo's existing mark.** | Chosen. The mark was written only once for each leader. It is now the note's second copy, and is written first. |

The mark then covers everything that a client has been told, and nothing uncommitted. A note costs two more small writes to `/dev/shm`. No rule for voting changed: a survey is only given a later note.
`OpenGroupBugsTest.norDoVotersWhoseFoldersAllGoBackWhileSomeMachinesStayUp` has it in the simulator, and `RestoredClusterTest` on real processes.

## Fencing

**Problem.** A recovery went ahead whenever a majority was silent, though that majority might be serving behind a partition, or come back later where no recovered node could reach it.

Our first design asked for nothing if a majority of the known voters answered, and otherwise for the silent voters by name. Both halves were wrong.

- Let A, B and C be the voters. B is cut off, the voters become C, D and E, and A's machine goes back to a snapshot. A and B are a majority of the only voters that they know, and C, D and E serve on.
  That takes one stale disk. It is the very reason why A and B have no leader, so a majority that could fence would need no recovery.
- A voter that is cut off is replaced by a spare server within seconds, and never hears of that. So the survivor's list of voters is likely to be old just when it matters.

So every silent *server* counts, unless a ledger or a running node knows the address as a worker's, as removed, or as having missed an earlier recovery. A recovery that keeps a restored group needs the same, since the voters may have changed after the backup.
So does one whose own client remembers a state that a working group lacks. [A later review](review-of-restores-and-fences.md) ended the exception for lost and removed servers that the cluster's folder names.

The archive fences too. Before anything else the recovery leaves a mark that no history includes, and clients list the marks before they report anything. That fails if the old group has meanwhile been given another archive,
so `cluster set` first leaves a file `replaced-…` in the one that it gives up. If it can't reach that one, it warns, and a recovery that later trusts that archive fences nobody. The client then has no record of the later state in reach.

The script that showed the old voters serving could no longer stage its case, since its recovery is refused. Its copy differs as follows. With `ARCHIVE=1` the recovery goes ahead, and the original check applies.

```diff
-import shutil, sys, time
+import os, shutil, sys, time
-    c.save()
+    if os.environ.get("ARCHIVE") == "1":
+        assert c.ask("cluster", "set", "--archive", f"{c.dir}/archive")[0] == 0, "the archive was not set"
+    first = c.save()["identity"]
-    assert c.ask("cluster", "recover", c.address(2), limit=100)[0] == 0, "the recovery failed"
+    named = [f"--destroyed={c.address(0)},{c.address(1)}"] * CONTROL
+    code, _, error = c.ask("cluster", "recover", c.address(2), *named, limit=100)
+    if code == 1 and "the recovery is refused" in error and not CONTROL:
+        c.start(0)
+        c.start(1)
+        status = c.until(bool, 45, user="old")
+        assert status and [r["identity"] for r in status["runs"]] == [first], "the refused recovery harmed the old group"
+        return 0, "the recovery was refused, and the old group went on whole"
+    assert code == 0, "the recovery failed"
```

## Holds and cancels in the witness

**Problem.** No disk from before a hold or a cancel can know of it.

| option | verdict |
| --- | --- |
| `hold` and `cancel` each write an object. | That misses the holds from before the archive was set, and those of a client that dies or can't reach the archive. The listing that every command makes would grow with them. |
| **Any command that sees a change writes the whole set.** | Chosen. The object's name has a hash of the set, so the listing that a command makes anyway shows whether it is current. |

Holds already merge without a clock, so the new object includes those that it replaces. With only the hash in the name, two slow clients could each delete the other's object, so the name has the ledger's version too.
A writer lists again before it answers, and a recovery fences before it reads. So either the recovery has the hold, or the command fails.

Deletions are left out on purpose. Every reader may write to the witness, and a forged tombstone would destroy a run. The set keeps about 50 bytes for each run that was ever cancelled.

## Old holds, and erased workers

`OldReleases` read releases from the log of changes, and compared a client's clock with a leader's. The leader also took a disk's old hold only if its date was later than the ledger's.
Both are deleted. Each disk now names every old hold that its index has, as a member of the set of holds, and only a release by name lifts it. A run that was released and deleted can thus come back held, and is listed.

The fix for an erased worker's key is the one that was once undone: `Roster.forget` keeps the record of a worker that knew more than the ledger. The entry has a flag for that, since one voter may replay an old log while another has a snapshot.

## How it was checked

With each of the fixes for the suspension, the memo, the fence, the witness's holds, old holds in the index and the erased worker taken out, its tests failed.
The audits `recovered_apart`, `interrupted_recovery` and `deleted_runs` broke no promise on real processes, with one seed each. The first now also requires that the recovery behind its partition is refused until the others are named.
A first run of it broke D7, since it was started without `--own-folders`, which the suite gives it: the shared folder told the old side's client of the recovery, and that client was rightly turned away.
