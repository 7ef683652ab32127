# A million policies on 64 machines

**Problem.** On one machine, [`million-short`](million-profile.md) goes at the pace of one disk. At `148dd80a` it took 2,600 core-seconds and 337 s there, with the right bytes, on four nodes of
8 cores and 12 GiB, while the machine had nearly three times as much work as cores. That says nothing of the hubs or of the links.

## First run
**Question.** On 64 machines of eight cores, does `million` finish under the standard faults, and what does its path wait for?

**It collapsed.** This was `4e8085ff` with seed 1, on VMs with heaps of 21.8 GiB, data disks of 8 GiB and links of about 300 MB/s. It saved 196 of 402 results in 228 s, and none in the next 190.
By then it had made 87 recoveries, nodes were low on disk, and the control group kept losing its leader. A typical node sent 30 to 40 GB and wrote 17 to 20, and its workers used only 200 to 250 core-seconds.
Between faults a period took about 0.2 s. Only the client's files were kept, so what follows is read from its trace, one status and the code. None of it was seen in a node's log.

### What filled the disks
The status, at about 270 s, shows that nothing had committed for 127 s, and nodes with only three shards had under 200 MiB free. Spills take a quarter of a disk at most, and the input is 447 MiB. That leaves layers.

| cause | remedy | test |
| --- | --- | --- |
| Only a commit deleted layers. Each abandoned epoch left up to a whole checkpoint, and once the disks were full no epoch could commit, for good. | The call for checkpoints that follows an abandoned epoch carries a retention. Changes of owners still carry none, since the run waits for those. | `DiskUseTest` |
| An abandoned epoch's uploads went on to their ends. | They stop. | `BlobStoreTest` |
| Half a layer from a sender that had died stayed for five minutes. | It goes with its epoch. | `BlobFolderTest` |
| Only the leader that had seen a repaired copy in use knew it for a layer. To the next one it was an orphan, which stays for 30 minutes. A cut of a tenth has about a quarter of all layers repaired, and a leader lasts a minute. | The disk marks such copies. | `LayerRepairTest`, `BlobFolderTest` |
| An epoch that is carried through losses keeps the layers of lost shards, and those of each earlier seal. | A layer that finds no room for 10 s fails, its epoch is abandoned, and the next one begins with that room. | `SmallDisksTest` |
| Layers could take all but 32 MiB, and results stop at the same line. | Layers leave an eighth of what they take. A fixed reserve would have refused small runs on a laptop's full disk. | `BlobFolderTest` |

A disk now holds its share of the committed checkpoints and their repairs, of any fallbacks, and of one open epoch.

### Why the control group fell
Nodes' numbers had reached 101 by 307 s, though the faults had restarted only about 15 of the 64. A node restarts itself when its disk refuses checkpoints and its spilled logs have not changed for 30 s.
All the disks had filled together, so we take it that some twenty nodes did so together, voters among them. That would also be why others had 46 to 48 shards. The voters now wait 60, 90, 120, 150 and 180 s.

### Why failover was slow
It was not slow for a kill. These are the trace's failovers, in seconds, matched to the faults by their times.

| fault | failovers |
| --- | --- |
| a node is killed | 0.23, 0.23, 0.48, 0.72, 0.31, and 1.8 at the end |
| the leader is killed | 0.49, 0.31, 0.31, and 2.5 at the end |
| a pause | 4.6, 3.7, 4.0, 1.4 |
| a cut | 5.5, 1.5 |

The two of 10.7 and 12.7 s run from a cut to the killing of the group ten seconds later. The group had published nothing in between, so what it had waited for was lost with it.

Pauses and cuts wait out a node's [notice of a collection](large-state.md#healthy-nodes-were-evicted), and every node had one standing nearly all the time. It gave notice when two young generations, here 3.6 GB, would not fit
in the old generation's *committed* size, which begins at 4 GB and then follows its use. But on Java 25, both collectors grow the old generation to its limit before they collect in full: a probe with 400 MB committed made 14 young collections
and reached 1.9 GB first. An old generation of 1.5 GB gave a notice of 3 s, on top of the usual second.

Now the notice goes by the limit, so it stands for about a fifth of the way from one full collection to the next. The standing notice had also covered long young collections, which in that probe were five to seven times as slow while the heap grew.
So those have a forecast of their own.

### Why the shards were uneven
Besides those restarts, the faults empty ten nodes a minute. The placer gives them nothing back: the busiest node is a hub's, so by its cost no move would gain anything. And a move stalls the run as a loss does.
So we even the nodes where shards move anyway, at a failover. That had shunned every empty node. A new leader took them all for cold, though seven in ten had only been paused or cut off, and none could take over an equal part of what was lost.

`ReturnedNodesTest` plays ten minutes of such faults against the placer alone, with 20 equal shards to each of 64 nodes. These are the most shards on a node, for three seeds.

| | after 3 minutes | after 10 |
| --- | --- | --- |
| before | 31, 33, 30 | 53, 43, 50 |
| hosts say whether they are warm | 30, 32, 30 | 53, 43, and one stopped early |
| or: a node with less than its share may take a shard for every two cores | 28, 29, 27 | 44, 38, 44 |
| both | 27, 28, 27 | 38, 36, 40 |
| both, and cold nodes come before those with 1.5 times their share | 27, 28, 27 | 34, 34, 35 |

Hubs still go to warm nodes, in equal parts. None of this was timed on machines.

### The remedies on processes
Seven nodes shared three cores of a busy machine, under the standard faults, and we sampled the fullest folder of blobs every 5 s. Each row is one run, and the old build was not run beside it.

| work | heaps | outcome | the fullest disk |
| --- | --- | --- | --- |
| `medium` | 1,500 MiB | the right bytes in 73 s, through five faults | 159 MiB at most |
| `million-short --every=25 --set samples=4` | 1,700 MiB | about 8 of 42 results when it was stopped at 420 s | between 248 and 713 MiB from 75 s on |

The second did not keep up with its faults. Replays and epochs took longer than the 10 s between two, the leader changed without cause, and nodes ran out of heap at least four times. Its disks stayed bounded all the same:
at the end they held layers of only two committed epochs and the open one, which was the 85th. A four-hundredth of `million` did not fit in heaps of 1 GiB at all, since a cut keeps all the events.

## Second run
**Question.** With those remedies, and [checkpoints at a trough](spilling-the-logs.md#under-faults-on-64-machines), does it finish, and how long does each fault stop it?

**It finished in 267 s with the right bytes, against a target of 180.** This was one run of `922f11e4`, with seed 1 and with spills still on. The first result came after 16 s, and there were 29 recoveries.
Ten disks that we looked at in mid-run held 0.9 to 3.0 GiB. Seventeen waits for a result were over 2.6 s, and came to 83 s; the longest was 9.6 s.

| seconds of the path's 254 | what |
| --- | --- |
| 110 | batches on their way (73), waiting for a link's window or being sent again (22), and waiting for a socket (15) |
| 69 | replays (32), failovers (22) and fetches (14), mostly of books |
| 31 | objects running, of which books are 16 |
| 21 | waiting for a core |
| 15 | taking messages in and sending them |

In one status, 58 of 408 cores were busy. **So the next bottleneck is the network.** Hops took 0.18 s a period, against 0.11 in the first run, in which few epochs committed.
Our guess is that checkpoints, which now come often and through wider windows, share the books' links with the claims. That has not been tested.

## Final runs
**Question.** [Part of a run](what-million-waits-for.md#fourth-series) kept a pace of 160 s. Do three whole ones stay under 180 s with the right bytes, and does notice spare a fourth any recovery?

**One of three did.** At `f2a72d08` the last results came after 163.5 and 183.6 s, with the right bytes. The third run had 361 results when we stopped it at 186 s, and those could not be checked by the hash of all.
Its nodes had 30 s to start and warm up, where the others' had over 50, which may have cost it something. With notice in place of faults a run took 133.3 s, with the right bytes and no recovery.

| seconds of the path | seed 1 | seed 2 | seed 1, unfinished |
| --- | --- | --- | --- |
| on the network, or queued for it | 43.8 | 60.5 | 49.1 |
| objects running | 33.5 | 29.3 | 32.2 |
| replays | 21.7 | 24.7 | 31.4 |
| waiting for a core | 19.3 | 21.2 | 27.5 |
| failovers | 6.7 | 10.0 | 9.5 |
| all | 152.0 | 172.3 | 176.0 |

The next things to time are [the two changes to replays that were left out](what-faults-cost-at-scale.md). The start also waits about 5 s for the input's copies, now that the wiring is quicker.
