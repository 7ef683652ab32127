# Successors in memory, and when to start them

**Problem.** A lost shard is fetched from three disks, and replays all since the last commit. On 600 VMs that took the busiest book up to 16 s. And nothing
happened until the verdict, up to 2.9 s after a cut. [We had only reasoned](interim-checkpoints.md) about the two usual remedies. Now each was built.

The simulated figures are for `Pipeline` on whole nodes. A fault's cost is how much later than usual the twelfth result after it came: the mean over five seeds, unless it says
otherwise. Single seeds differ by a second, so a difference of 0.3 s in a mean says little.

## Sending changes to another node's memory

A shard sends its *successor* an image of what has changed since the last one, and its whole logs. The successor fetches the committed layers that this builds on.
If the control group then names it the owner, it starts from what it has. Successors are chosen shard by shard, apart from each other.

On 64 nodes with slow commits, the hub's node was killed:

| who sends, and when | commit | the fault cost | KB a node and result | time between results |
| --- | --- | --- | --- | --- |
| nobody | | 1.87 s | 97 | 69.2 ms |
| any shard, to three disks, as before | before `75cbd38b` | 2.76 s | 124 | 72.2 ms |
| every shard, each second | `63fdd28d` | 1.89 s | 260 | 76.5 ms |
| any shard, when that spares 20 times its cost | `43d41e7e` | 0.99 s | 183 | 72.3 ms |
| **the same, but only the sixteenth of the shards that are dearest to lose** | `ea06d68d` | 1.39 s | 107 | 70.0 ms |

The second row is from an earlier engine, on which the fourth had 0.97 s, 177 KB and 71.9 ms. When a tenth was cut off, `63fdd28d` and `43d41e7e` both cost 2.06 s.

On four local processes, with a 300th of `night`, 40 ms each way and the busiest book's node killed, one run each on a loaded machine:

| | longest wait | interims | all bytes sent | the run |
| --- | --- | --- | --- | --- |
| `63fdd28d` | 2.2 s | 2,207 MB | 4.7 GB | 72.8 s |
| `43d41e7e` | 2.5 s | 13 MB | 2.1 GB | 54.1 s |

In the second, no interim was used in the recovery.

**Choice.** Sending from every shard more than doubles the bytes, which are what limits the main job, and slows a run by more than it saves. Even the rule of 20 lets each shard spend 5%, and
where all are busy they all do. That is 0.45 s in every 10, to gain 0.9 s at a fault. So the coordinator rations successors.

Memory also replaced the disks, for moves too. An interim is one copy and no sync, and the control group no longer records it. If the successor is lost as
well, the shard just replays from the commit. An interim on disks had taken the committed checkpoint's place, so its loss started the whole run afresh.

## Starting before the verdict

Two of a node's judges accuse it at least 0.25 s before the leader's verdict. On 100 nodes, and then in the overload of 200 that must evict nobody (two seeds):

| on an accusation | commit | a pause | a tenth cut off | shards rolled back in the overload |
| --- | --- | --- | --- | --- |
| wait | `75cbd38b` | 1.49 s | 2.29 s | 0 |
| give its shards new owners | `1f0b514d` | 1.32 s | 1.95 s | 82 and 89 |
| **have successors fetch them** | `d98fa8f2` | 1.52 s | 2.72 s | 0 |

Starting at once gains what the challenge takes, and loses what the challenge is for: an overloaded cluster accuses healthy nodes, and each restart adds to its load. We removed it.

Fetching lost in cuts at first. Accusations come a few at a time, and each batch had gone to the same idle nodes. With that mended, and 40 ms more on each round trip, eight seeds on 64 nodes gave
1.52 s against 1.57 for a pause, and 2.21 against 2.17 for a cut. So the simulator, whose shards are small, shows no gain. We kept it for the VMs. There a fetch had been 0.25 to 0.4 s of the path after most
pauses and cuts. With it, one run on 600 had 0.12 s of fetching in all eight faults, and another a fetch of 0.43 s. In the third it [caused one of 3.9 s](what-a-fault-waits-for.md), for a reason that we have since removed.

## Weak
- Nothing starts before an *election*: accusations go to the leader. A cut that takes the leader too was recovered from 2.3 s after it began, and others after 1.3 and 1.7 s.
- An interim is one packet of 16 MiB at most, and holds the whole logs. So a shard that sends much, such as a region, never takes one.
- A commit makes every interim useless, until the next has been sent.
- A successor only keeps bytes. It restores the shard, and compiles its code, once it is the owner.
