# Lending tasks instead of moving shards

**Problem.** Machines differ in speed by a factor of two or three, and the main job's policies differ in work. The [placer](one-placer.md) evened that
out by moving shards: 12,911 times in one run on 600 VMs. Each move stored and fetched a hundred periods of waiting samples, parted policies from their
book for good, and stalled the loop. Yet nine tenths of what it was balancing were tasks, which are pure and could run anywhere.

## Options
| option | verdict |
| --- | --- |
| Make the placer more cautious | Tried before, with twice the margins: 115 s against 108 on 64 VMs, and as many moves. A slow node must shed work somehow. |
| Idle nodes steal from random others | Not built. A node is idle only once it has used up its lead, and by then the loop has long gone at the slowest one's pace. When the loop is the limit, all are idle, and would spend packets on asking. |
| Spread the backlogs by gossip along the grid | Not built. It needs no leader, but takes several rounds to relieve a node that is ten times behind, and packets are dear. |
| **The coordinator pairs nodes by the backlogs in their reports** | Chosen. The reports exist already, and the plan is a pure function. Without a leader nothing is lent for a second or two. |

A loan needs no protocol for faults. The shard keeps the tasks, last in its queue and in its checkpoints, and whoever finishes one first wins. A task's name fixes its
result, so a result is good for any incarnation of the shard. A node lends its oldest tasks but half a second's worth, and the borrower sorts them among its own by age. So
the cluster as a whole works roughly oldest first.

## Measured
A ninth of `night` on the same 64 one-core VMs, one run each, with the right bytes:

| | faults | seconds | moves | idle | packets and KB, a node and period |
| --- | --- | --- | --- | --- | --- |
| before, on other VMs | none | 111.5 | | | 75, 793 |
| lending, and the placer as it was but blind to lendable tasks | none | 91.7 | 903 | 7% | 89, 1,036 |
| lending, and no moves at all | none | 79.3 | 0 | 2% | 72, 715 |
| lending, and moves only off nodes that objects keep busier than tasks keep the rest | standard | 80.4 | 26 | 4% | 68, 737 |

On 200 VMs under faults, a third of `night` went from 132.3 s to 100.4 with this alone.

**Wrong guess.** We expected the placer to fall quiet once it no longer saw the tasks. It balanced what was left, a tenth of the work and mostly noise, as eagerly as
before. It also took the time for which borrowed tasks held the core for a load of the node's own shards. The share of the cores that lendable tasks take is now the floor of its cost.

**Gathering** had moved 2,599 shards at once when the sampling ended, since the placer took the idle time for a sum of waits that each crossing batch added to. Batches that
cross side by side cost one wait between them. So waiting counts only where the shards that exchange batches would fit on a node or two.

## Arguments in place of results
Most results wait for the loop for some seconds, and so were stored, three times, after their arguments had been. A task that finished before anybody waited for it is now
checkpointed as if it had not begun, up to 4 s of work for a shard. After a loss those tasks are lent like any others. On 200 VMs a node then wrote 358 KB a period instead of 463, though other changes came in between.

## Tried without a clear gain
Lowering the priority of the workers and compilers, so that the network's thread never waits for the core: 76.9 s against 80.4 on 200 VMs. But the slower run's nodes had joined late,
which cost it 4.7 s before its first result. It was not kept.

## Weak
- Tasks that are awaited at once, or whose shard has yet to finish one, are never lent. The other cores of its own node [now help a shard](a-node-of-many-cores.md).
- A result from a borrower is trusted, as any node's is. But its shard does not compute it again, so the hashes that show a faulty machine in a replay blame the wrong one.

## Since then
Nodes [pair up by themselves](the-slowest-machine.md#lending), and the coordinator's rounds are gone.
