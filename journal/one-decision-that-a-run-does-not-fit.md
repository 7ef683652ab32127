# One decision that a run does not fit

## The problem

A tester of the engine found five ways in which a run that fits failed for memory, or waited without end. Each had its own cause, but all had one shape.
Four classes could end a run for memory, and each knew only part of the facts.

| class | failed the run when | did not know |
| --- | --- | --- |
| `RunHost` | its program did not load, or it had no shards | that other runs were there |
| `MemoryPolicy` | no deal would part the shards | that a draining node may return, or that the report came from the lower limit for shelter |
| `HeapOverflows` | there had been two deals, or too many restarts | that each had followed another node's restart |
| `RunQueue` | the ticket was not shared | of stopped threads, or that the plan was a smaller one |

## The design

A host only reports, with one *strain*: what the next host can do without. The coordinator adds what a placement could do (*relief*), whether other runs have been on the nodes
(*company*), whether nodes are expected back, and whether the plan is whole. `Shortage.remedy` is a pure function of those five, and `ShortageTest` holds all 192 cases to a table.
Two of them fail the run. The queue is asked only to make room.

Every remedy but waiting uses something up, which is why a run that fits nowhere still fails.

| remedy | what it uses up |
| --- | --- |
| Restart in place | The next host starts nothing until the stopped threads have left. |
| Economize | The node takes no spare room again in this attempt. |
| Deal to the brim | The lower limit is off until the absent nodes change. |
| Deal | One of two in 16 commits, unless some node that the run had not filled was away. |
| Make room | The queue ends with the run alone. |
| Stop skipping | The smaller plan. |

## Options that lost

These were weighed by reasoning, and not built.

- **Start no shard while any stopped thread is on the node,** as the tester suggested. Each run after a cancelled one would wait for up to 5 s and a restart, though nearly all fit. Now only a run that has filled the heap waits.
- **Deal everything again after a stopped thread.** A deal dismisses shards on every node. One in a long call is then the next stopped thread, and two tight nodes could take turns for ever.
- **Put the shards back on the draining node.** A drain that has ended promises that the node has none. So the run waits, and `status` says that the drain can be undone.
- **Hold drains to the lower limit too.** A run that takes between 62% and 75% of the heaps that are left used to go on, and would have had to wait.
- **Turn a smaller plan's failure into a new start in `RunState.after`,** where every path leads. A released log with such a failure would then replay to a run that is running. The change is made where the command is proposed, in `Skipping.inPlaceOf`.
- **Let a run wait for absent nodes before other runs are asked to make room,** as it did. With a node drained for good, a run that a rival had crowded out would wait for ever.

## What else it showed

Reading for the same mistake found more cases, which the table and its facts now cover.

- A rolling restart needs a deal after each node. The third was refused as if the run fitted nowhere.
- A node that fetches a moving shard's checkpoint can be filled by that, and blamed only the shards that it ran.
- A lone object that took over 62% of an empty heap failed its run whenever it had to move while a node was away.
- A run that waited for room held up the drain of any further node, since it moves nothing.
- Nodes that restarted themselves under the shards of absent ones failed the run. Its lost shards now stay lost until those are back.

## Cost

A run that fits nowhere is tried once more on each node that had a stopped thread. While a node is drained and not removed, such a run waits instead of failing if that node could part its shards, as it did for a dead one.
Two storms on three real nodes of 600 MiB, each of six drains, kills or SIGTERMs beside two rival runs, failed no run. One had sparse state and one dense.
Shards that come during a drain are fetched a sixteenth of the heap at a time. A run that never fills a heap pays one look at an empty map in each tick.
