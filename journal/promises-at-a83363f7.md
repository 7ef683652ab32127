# The promises at a83363f7

The new data path, input and results in chunks, workers, zones and notice had not been checked together under faults on real processes.
An independent review added rows D49 to D59 and three scenarios, and ran 23 audits. [The verdicts](#the-verdicts) list them. The one on 33 nodes was:

    testing/promises/audit --scenario aimed --nodes 33 --heap 300m --minutes 1.5 --jobs '^catloss' --own-folders --submitters 2 --think 8

## The verdicts
| Commit | Audits | Faults | Runs | Results | Broke |
| --- | --- | --- | --- | --- | --- |
| `a83363f7` | `chunks`, `lost_zone`, `preempted`, `crashed_aggregator`, `voters_first`, `power_cuts`, `bare_majority`, `back_to_back`, `neighbours`, `lost_state`, `examples`, and `aimed` with `catloss` on 33 nodes | 195 | 242 | 9,398 | D11 |
| `1193a3e0`, which differs by a message and the dashboard's page | `grid`, `long_cuts`, `roomy_neighbours` | 46 | 63 | 4,771 | nothing |
| `f5d8aaeb`, before a fix to the failure detector | `storm`, `trimmed`, `unreachable_results`, `one_node`, `two_nodes`, `chunks`, `lost_zone`, `preempted` | 125 | 77 | 2,320 | nothing |

| Row | Verdict |
| --- | --- |
| D11 | **Broken** once, in `examples`. A client that was cut off printed stack traces before its error. Its exit code was right. |
| U4, D7, D43 | **Still broken,** by [`old-disk-loses-its-lease` and `finished-run-is-not-computed-again`](../docs/known-issues.md). The audits that showed them were not repeated. |
| D57 | Held, in four commands outside any audit. |
| D58, D59 | The bytes were right, but nothing checked that vectors were used, or that a hub had a machine to itself. |
| U5, U8, U10, D17, D18, D21, D22, D25, D30, D31, D33 to D37, D40, D44 to D46, D56 | Not checked on these commits. Nor were full or hung disks, or a long queue. |
| P1 to P5, and the other U and D rows | Held, for these jobs and faults. |

At `f5d8aaeb` all 22 planted mistakes were noticed.

## A stack trace from a client that gives up
In `examples`, a `submit` on a machine that was cut off for 3 s found no node, and exited with 1. Before its error it printed Netty's `RejectedExecutionException: event executor terminated`, which breaks D11.
By reading: `Sockets.connect` runs on a look-up thread, and tests `lookUps.isShutdown()` before it connects and adds its listener. `close` can stop the event loops between the two.
One lock around that method and around `lookUps.shutdown()` should close the gap. It is not fixed, and has no test yet. The audit was not run again.

## The endless recursion
Its check asked for the stack to be named, though [it may fill a small heap first](promises-at-6548448e.md). With the optimizing compiler and 500 MB, either cause now passes.
`roomy_neighbours` has 3 GB, and there, as in every other audit, only the stack does. Another review found the pair as strict as the old check.

## What the new scenarios don't show
- Their runs are short, so they can't tell a fallback from a new beginning, or a partial commit from an abandoned one.
- Copies of chunks are not counted. Disks are destroyed, and the results are then fetched.
- A resumed download is compared with the reference, but nothing checks that it fetched only the rest.
- At `f5d8aaeb` the load was near 300, so few runs met the faults: `one_node` had three runs in all, and `chunks` resumed one download.
- First starts of `storm`, `trimmed` and `neighbours` were given up after a minute, because their folders held an earlier check's files.

## The verdicts before these
| Commit | Audits | Faults | Runs | Results | Broke |
| --- | --- | --- | --- | --- | --- |
| `6548448e` | `storm`, `back_to_back`, `neighbours` and `bare_majority` | 117 | 59 | 3,078 | D24 |
| `5bf22c3f`, before the hosts and the coordinator were reshaped | 16, most of them of disks, removals and recoveries | 136 | 131 | 5,650 | D43 |
| `3d639ff8`, before surplus copies were dropped; the four of 16 to 64 nodes at `fd57edd9` | 47: all the usual ones but `trimmed`, and an upgrade from 0.1.0 | 450 | 492 | 19,889 | U4, D7 |

| Row | Verdict |
| --- | --- |
| U4, D7 | **Broken** in `quick_restarts` on five nodes, by [`old-disk-loses-its-lease`](../docs/known-issues.md). There was no leader until a dead voter was back. |
| D43 | **Broken** in `restored_in_part`, by [`finished-run-is-not-computed-again`](../docs/known-issues.md). The missing results were reported. |
| D24 | **The check failed** once in `neighbours`, since it asks for the stack to be named. An endless recursion that starts a task in each frame filled the heap first, as it does in 0.1.0 once it is compiled. It failed alone, and kept its results. |
| D48 | Held in `trimmed` at `6548448e`. |
| U8, D6, D30, D34 to D37, D45, D46 | Not checked. Nor were `long_cuts`, `grid`, `one_node` and `two_nodes` run, or the other known issues staged. |
| P1 to P5, and the other U and D rows | Held, for these jobs and faults. |

At `3d639ff8` the control `lying_disks` broke P2, as it must, and at `6548448e` all 22 planted mistakes were noticed.
At `ab14cc61`, `scripts/audit --seed 1 --minutes 3 --faults 'disk-|drain|^kill$|restart'` found every promise kept through 11 faults, with 11 runs and 1,235 results.
