# Workers, zones and notice

**Problem.** Users rent most of their machines, and may lose all of those at once. Any node could become a voter or hold a result, a checkpoint's three copies could share a zone, and every stop was a crash.
The choices here rest on reasoning and on `RentedMachinesTest`, unless they give a figure.

## A checkpoint that outlives the workers
| option | why not |
| --- | --- |
| One copy of every checkpoint on a server | Five disks would pace the commits of a thousand nodes. |
| Now and then an epoch that writes to the servers | That commit takes minutes, while logs fill the heaps. |
| Treating a commit's layers as durable blobs | Five copies, and the cluster would be unsettled while they are made. |
| **Setting a commit aside, and having repair copy it** | Chosen. Nothing waits for it, and layers that have not changed are not copied again. |

Senders have trimmed their logs since, so all shards go back to it together. That counts as a commit, since an interim checkpoint from before would otherwise pass for a later state of it.
The copies' holders go into the ledger once all are made, so that a new leader does not take the fallback for lost.

A fresh schedule had a run start again from its beginning after waiting only 32 s for a checkpoint. We first blamed the simulator's check, which knows nothing of fallbacks.
But the coordinator had weighed the wait against the fallback that the epoch began with, which had since been replaced. It now looks at the latest. `PreemptionsTest` has the schedule.

## Zones
[The plan](replication-policy.md) was to make the zone the failure domain. A majority of three zones is then two voters of five, which is no majority of the voters. So machines stay the domain, and zones are further goals.

Random schedules found that three servers grew to four seats when a replacement joined before its predecessor was missed. The dead fourth seat then stayed, and the group could bear no loss.
Four seats in three zones don't outlive a zone either. So a group keeps to one seat in a zone until it can have five, with two in a zone at most.

## Forgetting
A worker is forgotten after 30 s. A wrong guess costs it a new join, or at worst the run a minute or two. A server is forgotten only when it has no seat, two others vote, and its results have been read back.
The rules for stale disks ask the addresses of seats, and not the roster, so they are as they were. A recovery still asks a forgotten server.

Views carry only the records that changed, and so can't say that one has gone. Rather than tombstones, a node that is from before an erasure is sent the whole roster.
Erasure also ends the rule that a record's place is its number. `Roster.join` still relied on that, so a node that returned afterwards overwrote another's record, or made the entry throw. `LedgerTest` has both cases.

In at least three of 360 fresh schedules a forgotten worker never came back. Nobody calls a forgotten node, and a node sought the leader only when one that it judged was silent. These judged nobody:
two had been admitted but had missed the view with their own record, and the third had no subject left in its last view. Such a node now asks the leader every 10 s, or 30 s while no run is going.

A test of erasure passed only by chance at first. The worker that it had cut off answered the leader through the machines that were rented later, and so was lost only with the last of them.

## One slow node
A node ten times slower made `Pipeline` take 2.77 times as long. Its slowness was capped at three, and was forgotten within seconds of its being relieved. Lifting both (`570f9859`) gave 1.58 on that run of 30 s, but 3.07 on one of a minute, so the gain is not shown.
The node kept one shard: a shard that has only ever run there seems heavy, and its node seems normal. Telling those apart needs [a comparison](stragglers.md) of what moved shards cost before and after.
