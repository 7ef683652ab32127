# Nodes that half work
**Problem.** A review broke real processes in seven ways that the cluster did not survive. Each was reproduced before it was mended.

| what was done | cause | before | after |
| --- | --- | --- | --- |
| `fsfreeze` under the leader | Nothing that judges a node touched its disk. | No commit in 60 s | A commit, and the node shown as down, in 7.0 to 7.5 s |
| 60,000 input files | Their hashes went into one log entry. Ratis's leader steps down at one over 4 MiB, and the client tried the next. | "No leader answered" after 60 s | No election. The hashes are a blob, and any entry that is too large is refused. |
| A copy of a data folder at another address | A join replaced whoever had that folder. | Not turned away in 30 s | Turned away in about a second |
| `cancel` in a regular expression, or in `modPow` | The JDK has no polls. | Another run had not ended in 60 s | The node restarts after 5 s of computing |
| A program that eats the heap | See below. | In 3 of 24 trials a node was still thrashing, and out of the cluster, 10 s after the run had failed | In none of 12, 25 s after. In 4 of them a node had restarted. |
| 18 headers that announce large bodies, to each of three nodes of 256 MiB | The body was allocated on the header's word. | No leader when the trial ended | No election, and under 15 MB of heap in use |
| The time of day stepped | Linux's start time of a process moves with it, and that told a node from a reused id. | `up` failed | A random mark on the command line does that |

The clock was not really set: one process was shown another `/proc/stat`.

**Two more were found on the way.** A copied seat could reopen at the wrong address, and stand for election under its original's
name, so that one vote could count for both. And orphans were aged by the time of day, so a step forward could have deleted a
submission while it was being stored. They are now aged from when the process wrote or found them, so a disk collects none in its first half hour.

## A hung disk cuts the node off
The options were to tell the failure detector, to restart, or to go silent. A process can't end while a thread waits for a frozen
disk, and a restart closes the node's seat, which is dear if the disk was only slow. Telling the detector would leave Raft to be
told separately. Silence is a fault that every part already handles, and it ends by itself. This is reasoning; only silence was built.

A probe was preferred to timing the real writes, since an idle leader makes none, and one large sync shows no progress. A disk that is
merely slow would be cut off at every checkpoint, so patience follows the slowest recent probe. That rule has not met a throttled disk.

## A restart in place
Nodes are started by `cluster up`, by hand, by systemd and by Slurm, and only systemd starts them again. A supervisor in the launcher
would not cover the first, and would put a second process between the operator and the node's id. `execv` needs no one's help.

## The heap
Three nodes of 200 to 512 MiB ran programs that hoard small objects: quickly, slowly, or under a stream, where they can't be suspended.
The hoarder of large arrays in `bench/run neighbours` showed nothing in six trials.

Stack dumps showed the guard in a wait that was meant to last 2 s, and counted 2,000 sleeps of a millisecond. On a full heap each
lasts a whole collection. It now goes by the clock, but that is not enough, since it can't stop a checkpoint, or free a shard whose
thread has no memory to end with. So a node that has done little but collect for 15 s restarts.

**The wrong guess** was that the restart could be prepared once the heap was half full. In one trial of twelve the heap filled between
two ticks, and the watchdog was found linking `execv`, at one collection for each object. It is now prepared at the start, for about
0.15 s of a core and 3 MB a node.

**The second wrong guess** was that a restart is harmless. A loop that is wholly in the JDK ends only when one of its own allocations
fails, which took 46 to 57 s on a heap of 512 MiB. The restart came first, the run began again, and on one node it took 82 s to fail.
Parking a thread that overruns its slice while the guard holds its run was built, and did not help (171 s): such a loop filled the last quarter
of the heap between two of the guard's polls. So a node now leaves the run's id on its next command line, and fails a run that has
made it restart twice in a row. On three nodes it now fails in 52 to 63 s.

**What is still weak.** Such a program costs every node that it runs on two restarts. If several runs are on the cores at the restart,
none is named.
