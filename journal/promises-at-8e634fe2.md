# The promises at 8e634fe2

A tester who wrote none of the runtime checked three commits against the frozen list of promises, on 6 January 2027, as the fixes were merged.
Every node was its own process, in its own network, on 6 to 18 cores of one machine.

**No wrong byte was seen, no saved result was lost, and no new bug was found. U4 and D7 were broken once,** at `92a9615b`, by what appears to be the known issue
`a-majority-waits-for-one-dead-voter`, which is still open. Nothing broke at the two later commits.

| Commit | Audits | Runs | Finished | Cancelled | Failed | Results | Commands | Faults | Seeds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `92a9615b` | 15 | 141 | 139 | 2 | 0 | 3,190 | 1,355 | 85 | 81421, 81431, 81432, 81434 |
| `2d60bb65` | 36 | 268 | 226 | 25 | 17 | 8,575 | 3,014 | 361 | 81442, 81445, 81446, 81450 |
| `8e634fe2` | 11 | 149 | 135 | 9 | 5 | 4,048 | 1,244 | 98 | 81502, 81503, 81506 |

The failed runs are those that must fail: 5 halt, 16 take too much memory or stack, and 1 lost its program. At the two later commits, 186 faults struck a run that was spread
over several nodes, and runs recovered 223 times. All 21 planted mistakes were noticed. The cores were overloaded for much of the time, so there were fewer runs to a fault than on an idle machine.

- At `92a9615b`: the ten scenarios of old disks and the control group, for the first time with a cluster's folder for each node; `one_stays_down` again; and `quick_restarts` four times.
- At `2d60bb65`: all of `checker/all` but `slow_return`, `voters_first`, `many` and `quick_restarts_of_five`. That includes `aimed`, on 56 nodes.
- At `8e634fe2`, which changes leases and surveys: `many`, on 56 nodes; `quick_restarts` on three and five; `frequent_kills` on seven, and on twelve in a grid;
  `one_stays_down`, `silent_and_restarted`, `two_old_disks`, `replaced_voters`, `founder_rolled_back` and `restored`.
- `slow_return`, `voters_first` and the audits of `--extra` were not run.

## What broke
In `one_stays_down`, with seed 81421, five voters were killed and four were started again at once. No `status` was answered in the 90 s that were watched. The cluster went on when the fifth returned, with every result.
The cores were so crowded that the first line in any restarted node's log came some 20 s after the kill, and a lease lasts 15 s. So the leases had probably lapsed, though no log says so.
The scenario held with three other seeds, one at each commit. Those passes do not undo the failure: on a busy machine, even a restart at once can take longer than the lease.

The first draft of `quick_restarts` also reported U4, with seed 81431, and that was the scenario's mistake. It submitted before any restarted node was listening, so every address refused the client,
which said so and exited with 1. The scenario now waits until those nodes listen, and then allows the same 100 s. A second reader agreed: a command that is refused by every address is meant to say so at once.
With seed 81432, on five crowded nodes, two runs took 93 and 97 s of those 100. In the one whose logs were read, leader followed leader, as in `starved-voters-hold-elections`.

## Changes to the checker
- `quick_restarts`: a minority of the voters is dead, paused or cut off while a run is saved. The others restart at once, with no reboot, some with older disks, and must go on.
  In every other round the absent return just as the newest disks go, and no answer may lack that run.
- `frequent_kills`: every few seconds a node that has shards is killed, and started again at once. Its three audits had 60 kills and 108 recoveries.
- `checker/all` gives each node its own cluster's folder in the ten scenarios above.

## Verdicts
These are of the 47 audits at `2d60bb65` and `8e634fe2`. A row that *held* held for these jobs and faults only. The number is of the audits that tested it.

| Row | Verdict | Audits | Note |
| --- | --- | --- | --- |
| P1 | held | 47 | |
| P2 | held | 47 | |
| P3 | held | 47 | |
| P4 | held | 6 | |
| P5 | held | 22 | |
| U1 | held | 47 | |
| U2 | held | 17 | |
| U3 | held | 47 | |
| U4 | held here, but **open** | 9 | Broken once at `92a9615b`, as above. The known issue is open. |
| U5 | held | 2 | Only the bytes and the end are checked, not the traffic. |
| U6 | held | 5 | One audit had 30 million requests, and killed the aggregator. |
| U7 | held | 7 | On at most 56 nodes. |
| U8 | not checked | 0 | It needs 600 machines. |
| U9 | held | 37 | |
| D1 | held | 47 | |
| D2 | held | 47 | |
| D3 | held | 47 | |
| D4 | held | 47 | |
| D5 | held | 47 | |
| D6 | not checked | 0 | `long_cuts` was not run. Short cuts changed no result. |
| D7 | held here, but **open** | 13 | As U4. |
| D8 | held | 11 | That the main job keeps its checkpoints through a restart of all was not checked again. |
| D9 | held | 47 | |
| D10 | held | 9 | |
| D11 | held | 47 | |
| D12 | held | 1 | |
| D13 | held | 47 | |
| D14 | held | 47 | |
| D15 | held | 47 | Nothing shows that tasks were lent, or that kernels used vectors. |
| D16 | held | 47 | |
| D17 | held | 5 | |
| D18 | held | 10 | The known issues in which whole machines go back were not staged. |
| D19 | held | 1 | |
| D20 | held | 4 | |
| D21 | held | 2 | A copied folder and another build. No other JDK was tried. |
| D22 | held | 1 | |
| D23 | held | 47 | |
| D24 | held | 7 | |
| D25 | held | 1 | No library was used. |
| D26 | held | 3 | |
| D27 | held | 47 | Only who is listed as live is checked. |
| D28 | held | 47 | |
| L1 | not met | 2 | An only voter's disk was not rolled back. |
| L2 | not met | 2 | Two old disks of five lost nothing. More were not tried. |
| L3 | not checked | 0 | |
| L4 | not met | 3 | A restart within the lease beside a dead or silent voter cost only time. One that takes longer still waits, as above. |
| L5 | not met | 2 | |
| L6 | as documented | 2 | `recovered` and `interrupted_recovery` needed a recovery. |
| L7 | not checked | 0 | |
| L8 | not checked | 0 | `restored` recovers before anyone submits. |
| L9 | **met** | 1 | In `recovered_apart` both sides served clients. After they met and were recovered again, nothing was lacking. |
| L10 | **met** | 1 | In `lost_state` the run failed, said why, and kept its results. |
| L11 | not checked | 0 | |
| L12 | not met | 5 | |
| L13 | not checked | 0 | |
| L14 | not checked | 0 | |
| L15 | not checked | 0 | |
| L16 | not checked | 0 | |
| L17 | stands | 0 | This check had 56 nodes at most, on one machine. |

Of the rows that only `checker/PROMISES.md` has, U10, D29, D31, D32 and D33 held, and D30 and D34 to D37 were not checked.

## To repeat it
As root, from the project's root, with a fresh seed. It takes about half an hour on 18 cores.

    checker/all --seed 90001 --only '^(?!slow_return|voters_first)'
