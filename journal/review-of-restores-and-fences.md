# An independent review of the guards against restores and second groups

The review read [the fence](restores-and-fences.md), [the clients' memory](clients-remember.md), [the permit](founding-permit.md) and [the workers' role](workers-certificates.md), and then tried to break them as an operator, on real processes.
Each client had its own folder for state. Each fault below was seen there first, and has a test that was seen to fail without its fix.

## What broke

| scene | what happened | fix |
| --- | --- | --- |
| Two of three voters are lost, and the third is recovered and backed up. New servers take the two addresses. The third is restored, and cut off. | The recovery asked for no name, since its ledger listed the two as having missed a recovery. They were a majority. A removed server's address was passed over too. | Any address in the cluster's folder counts, unless it is a worker's. |
| A minority is recovered through the archive, and is then given another. The old majority returns, and its client is told to recover. | The old group worked, so no fence was asked for. Both groups could then serve, and the old one was to give out number 1002 again. | The recovery compares a working group with the archive, as it did with the client's memory. |
| Three voters are backed up, one is recovered and saves a run, and all folders are restored with no reboot. | A new client was served the older state. Each generation has its own memo, and a node deletes the one that it leaves. | The node's note of its generation has a copy in memory. |
| A leader whose clock is 20 minutes ahead ends a recovery. A second recovery makes a new group on a sound clock. | A new ledger began its times at 0. So readers refused the new group, and a client that had seen it accepted a backup of the old one. | A recovery comes after the latest that any disk or its own user knows. |
| A run is held after the backup, and the machine is restored whole. A new client is refused by the archive. | The older rule deleted the run 40 s later, though the archive had its hold. The archive still had its results. | That client tells the leader, as one with a memory does. |

Counting every address that has missed a recovery would have been simpler for the first. But that list has workers too, and is never shortened, so one lost site would have had hundreds named in every later recovery.
Ordering recoveries by generation would have needed no clock for the fourth, but a generation goes back with the cluster's folder.

## What held

- Three servers and four workers with certificates of their own ran on a grid (`directUpTo=1`). They took a submitter's run, a removal, a handover, a recovery with a silent worker and a revocation. Eight commands beyond a worker's role were refused.
- A first start with two voters after the permit's end began once that was renewed. With all disks lost and `--found` left on, nothing began after the permit's end. Before it, only a new client was served.
- A Python client that stayed open through those losses was refused, and went on after another user's recovery.
- A local cluster of `505b6631` kept its hold, its release and its rule in the upgrade. It ran under a second user's folder for state and then the first again, and noticed a restore of its whole folder with a reboot.
  After the upgrade was called off and made again, its client refused until a recovery, which the manual now says.
- With the fixes, the audits `interrupted_recovery` and `recovered_apart` broke no promise, with one seed each. A first try of the second broke D7, since it lacked the `--own-folders` that `all` gives it.
  The recovered nodes then wrote their generation into the folder from which the other side's client was made, and that client was rightly turned away.

The Java client, which shares the Python client's process, and the Helm chart were not tried.

## The changed tests

The tests that the fence and the memory changed are as strict as before, or assert the new rule in place of an open bug. The promise check of a refused recovery took any exit code of 1, and now needs the refusal's words.

The copy of the script with the old voters gave its two clients one memory. Once clients remembered, `status` answered the old one with a warning, and the archive's fence was never tried. Each now has its own, and the refusal must name the archive.

```diff
-        env = {**os.environ, "IDEM_CLUSTER": self.folder(user), …}
+        env = {**os.environ, "IDEM_CLUSTER": self.folder(user), "XDG_STATE_HOME": f"{self.dir}/state-{user}", …}
+    assert status or os.environ.get("ARCHIVE") != "1" or "the archive" in c.error, f"nothing shows a fence: {c.error}"
```

## What is left

- A stolen worker's key can still forge results and destroy data, since routed packets are not signed.
- A leader that is restored with its memory and its clocks can deceive even a client with a record.
- A recovery can't fence a server that neither its disks nor its folder know, or clients whose archive was replaced while it was out of reach.
- A restored rule runs until some client with a record of the later state reaches the leader.
