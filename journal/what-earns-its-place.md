# What earns its place

**Problem.** Several mechanisms were each added for one benchmark, and the runtime has changed around them since. We switched each off, on simulated whole nodes, where a
seed gives the same virtual time however busy the real machine is.

## `Waves`, and the guessing of phases

`Pipeline` has the main job's shape without tasks. These are its seconds for 100 periods, with six shards on each one-core node, for seeds 1, 2 and 3.

| switched off | 8 nodes | 24 nodes |
| --- | --- | --- |
| nothing | 40.5, 34.2, 32.1 | 35.5, 37.1, 35.8 |
| `Waves` | 38.7, 31.5, 31.9 | 35.4, 35.6, 33.8 |
| phases | 39.1, 33.6, 33.4 | 36.0, 36.3, 34.9 |
| both | 38.5, 33.1, 31.4 | 34.2, 35.7, 33.5 |

**`Waves` is gone.** It held a future's value back while a node had older work, and all six runs were faster without it. On real nodes it had
[once shown 3 to 9%](earlier-phases-first.md), in two pairs of runs that drifted by more than that, and once [lost](data-path-speed.md). It had also [stalled moves](interim-checkpoints.md).

**Phases stay,** though they show nothing here. They never did on one-core nodes, which are all that the simulator has. Their 15% was on nodes of four cores, and was not measured again.

## `Quarantine`, and `Silences` that feeds it

Each node without a seat lost its links to a share of the others, one way and for good. These are the mean seconds for `Periods` to end, over six seeds.

| nodes | links cut | with `Quarantine` | without |
| --- | --- | --- | --- |
| 12, in a grid or not | 33, 50 or 70% | 4 to 13 | the same in all 36 runs |
| 25, in a grid | 33% | 18.8 | 23.0 |
| | 50% | 27.5 | 31.8 |
| | 70% | 32.2 | 46.3 |

**Both stay.** We had expected the overlay's detours to have made them idle, and every run did end without them. But on a grid with many breaks they save 14 to 30%, and nothing else
ends a run when two live nodes find no path at all.

## What we meant to shrink, and did not

**Constants** were to fall by a third. We count every named `int`, `long`, `double` and `Duration` constant in `engine` and `cluster`, tags and offsets of formats included, which were about 90 at first.

| | `cluster` | `engine` |
| --- | --- | --- |
| before the redesign | 195 | 232 |
| after it | 233 | 285 |
| after the work on speed that followed | about 240 | about 370 |

Calls had each been given a timeout of their own, and most had the same. They now share three (`time/Timeouts`), and every list of results has one limit. That took out 21, and added 3. Few of the rest repeat
each other, and writing one as a multiple of another would only hide it. Taking out another 300 would mean taking out what they tune: detours, lingering, interim checkpoints, compaction, lending. Each of
those has a measurement that speaks for it. So the figure is missed, and we no longer think that it can be met at this speed.

**Health** has 800 lines, and about 1,300 with gossip, joining and `Membership`, against 614 for the star that it replaced. A star could be that short because the leader heard every node. With
3√N peers, views need gossip, an accusation needs a challenge, and nodes that fail with their judges need a roll call. `HealthTest` has a case for each. To be shorter it would have to give up that bound on the leader's peers.

**Adapters** did come down, from 15 to the ten that `ModuleRulesTest` lists. The other five now ask one of those for their threads, pauses and random draws.
