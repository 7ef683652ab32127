# The promises, checked at commit 9815d2ec

Checked against [the frozen list](../testing/promises/PROMISES.md), by someone who did not write the code. Every node was its own process, on 7 cores of one machine.

**51 audits** (seeds 90701 to 90753, 2 to 56 nodes), **645 faults, 4,599 commands, 463 runs, 12,504 saved results.** 408 runs finished and 38 were cancelled.
17 failed, all as they should: 5 halt by design, 9 take too much memory or stack, 1 had its program destroyed, and 2 were ended by a recovery.
**No result had wrong bytes, and none was destroyed.** In two known cases an old group answered without a saved run.

- 34 audits were the checker's own. All 21 planted mistakes were noticed, and a further control with lying disks broke P2, as it must.
  Left out for lack of time: `slow_return`, `voters_first`, `many`, `frequent_kills`, `power_cuts`, `quick_restarts_of_five` and the `--extra` ones.
- 11 drew new combinations: half the machines of 2, 4 or 5 go back whole to snapshots, beside cuts; hung or full disks, and then a power cut; removals while the leader is struck,
  and then a wiped disk; swapped disks; recoveries during a storm; many submissions and cancels while only the leader is struck; clock jumps during warm-ups.
- 6 were scripted after the README's known issues. Each showed its bug.

## What broke
| | Bug | Rows |
| --- | --- | --- |
| A | New: `old-disk-loses-its-lease`. The leader of three is silent, and another voter restarts at once with a disk from before the election. Nothing answers until the silent one is back. `quick_restarts` draws this now and then. | U2, U4, D7 |
| B | New, minor: `recover-leaves-out-the-node-that-halted-the-group`. Unless that running node is named, the recovery succeeds without its run. `status` then warns, and asks for another. | D17 |
| C | Known: `two-machines-go-back-whole`. `status` lacked a saved run for 30 s, and `results` said that there is no such run. | P2, U2, U3, D1, D11, D18 |
| D | Known: `old-group-serves-after-a-recovery-elsewhere`. The old group answered without a run that the new one had saved. | P2, U3, D1, D18 |
| E | Known: `a-majority-waits-for-one-dead-voter`, `dropped-voter-cannot-stand-in`. Two of three ran, and gave no answer in a minute. | U4, D7 |
| F | Known: `pair-with-a-broken-link-waits`. | D6 |
| G | Known: `grown-cluster-unreachable-without-founder`. | D7 |

`check.py` files C and D under D17, since a recovery is in their records; the rows above are by the list's words. One more audit stopped the cluster, by swapping the disks of two of
three voters. That is outside the promises ("a node must keep its address"): the message says what to do, and swapping them back mends it. The README's other known issues were not run.

## Verdicts
*Held* means for these jobs and faults only. Bugs that were found at this commit by other means are not counted here. Those broke P1 and D25 ([five faults of the JIT](bugs/jit-reads-an-array-after-it-has-changed.md)),
U1 and D5 ([repair](bugs/repair-runs-a-node-out-of-memory.md)), D9 and D20 ([a full disk](bugs/full-disk-starves-repair.md)), and D4 (a recovery of a large run).

| Row | Verdict | Evidence |
| --- | --- | --- |
| P1 | held | every hash, file and receipt equals the reference's |
| P2 | **broken** | C, D; held in the other 49 audits |
| P3 | held | numbered requests and counts, in every audit |
| P4 | held | every unsound program was refused, of 12 kinds or more |
| P5 | held | 44 partitions; the run whose program was destroyed failed, and said so |
| U1 | held | every run ended in the calm, after 183 kills and 54 pauses |
| U2 | **broken** | A, C; otherwise held for 80 old or empty disks |
| U3 | **broken** | C, D: an accepted run was unknown for a time |
| U4 | **broken** | A, E |
| U5 | held | 10 runs of `fanout`; those that were timed took 4 to 56 s |
| U6 | held | `tally` kept its checkpoints through a kill and a long pause |
| U7 | held | 52 resets, losses and cut links; up to 56 nodes, and the grid; not 600 |
| U8 | not checked | needs 600 machines |
| U9 | held | over 100 runs that pass futures on |
| D1 | **broken** | C, D; held under kills, pauses and cuts of the leader |
| D2 | held | no submission made two runs, or none |
| D3 | held | numbers and identities were one to one |
| D4 | held | 38 cancelled runs; no stopped run changed |
| D5 | held | whole again after every tolerated fault |
| D6 | **broken** | F; short cuts held, and `long_cuts` was not run |
| D7 | **broken** | A, E, G |
| D8 | held | 21 restarts of all, 23 power cuts; the large job's progress was not measured |
| D9 | held | three intact copies in the end; one disk lost after another |
| D10 | held | 36 drains, 10 removals |
| D11 | **broken** | C: exit code 2 for a saved run; otherwise held |
| D12 | held | runs of killed clients ended |
| D13 | held | manifests were equal; `verify` saw an altered result |
| D14 | held | the halting job's report equals the reference's |
| D15 | held | the checker's programs, `catloss`, `tangle` and 9 more examples |
| D16 | held | up to six runs of each audit were read from the folders |
| D17 | **broken** | B; held in five audits of recoveries |
| D18 | **broken** | C, D; held for two old disks of five, and a founder rolled back |
| D19 | held | every checkpoint was destroyed, twice |
| D20 | held | full, hung and dead disks, also with power cuts; six kinds of damaged file |
| D21 | held | a copied folder, and another build; not another JDK |
| D22 | held | another key, noise, idle connections, the dashboard |
| D23 | held | no run stalled; `stall-waits-for-a-quiet-run` was not run |
| D24 | held | 9 greedy runs failed alone; a recursion 29,900 deep |
| D25 | held | 9 runs of one program, across locales, JITs and vector widths; no libraries |
| D26 | held | 15 jumps of a clock; warm-ups |
| D27 | held | no dead node stayed live, and no healthy one was suspected in the calm |
| D28 | held | the last run of each audit was traced; one schedule replayed |
| U10, D29, D31 to D33 | held | added to the list later: delays, an endless loop, a cancelled run verified, killed clients, shared machines |
| D30, D34 to D37 | not checked | added to the list later |

A limit is *broken* if it was met.

| Limit | Verdict | Evidence |
| --- | --- | --- |
| L1 | held | a grown cluster's founder began no second history; a lone voter was not rolled back |
| L2 | **broken** | C; two old disks of five held |
| L4 | **broken** | A, E; quick restarts with sound disks held |
| L5 | held | a wiped or old disk of two; two old disks of four |
| L6 | **broken** | two running runs ended with their control group |
| L9 | **broken** | D; both sides of a partition saved, and a second recovery kept it all |
| L10 | **broken** | the run whose program was destroyed failed |
| L12 | held | no sound run failed beside a greedy one |
| L15 | **broken** | G; a client that had seen the grown cluster got through |
| L3, L7, L8, L11, L13, L14, L16, L17 | not checked | |
