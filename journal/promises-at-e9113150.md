# The promises, checked at commits e0c27aba and e9113150

Checked against [the frozen list](../testing/promises/PROMISES.md), by someone who did not write the code. Every node was its own process, on 13 to 23 cores of one machine.
The second commit changes how a lease is kept, the JIT's options and the verifier, so the check was repeated on it.

| Commit | Audits | Seeds | Faults | Commands | Runs | Finished | Cancelled | Failed | Saved results |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e0c27aba | 39 | 91421 to 91459 | 376 | 3,558 | 333 | 294 | 21 | 18 | 9,911 |
| e9113150 | 32 | 91461 to 91492 | 204 | 2,373 | 220 | 202 | 13 | 5 | 5,679 |

**No result had wrong bytes, none was destroyed, and no new bug showed.** In two known cases an old group answered without a saved run.
The 23 failures were as they should be: 4 halt by design, 11 take too much memory or stack, 2 had their program destroyed, and 6 were ended by a recovery.

- Clusters had up to 16 nodes. Most audits were the checker's own, some of them shortened; the rest drew other combinations of faults, or were scripted after known bugs.
  All 21 planted mistakes were noticed at both commits. The cores were saturated, and nine audits said that they were overloaded.
- Not run at either commit: `slow_return`, `many`, `aimed` on 56 nodes, `long_outages`, `back_to_back`, `reseated`, `power_storm`, `dead_and_restarted`, `one_stays_down`, `one_wiped`, `grid`, `one_node`, `two_nodes`.
- One more audit is not counted, since its script was wrong: a power cut brought back the file that had filled the disks, so they stayed full. With that mended, the same seed held.

## What broke
| | Bug, all in the README's known issues | Run at | Rows |
| --- | --- | --- | --- |
| A | `old-disk-loses-its-lease`. The leader of three is paused, and another voter restarts at once with a disk from before the election. Nothing answers until the first is back. `quick_restarts` drew this too (seed 91462). | both | U2, U4, D7 |
| B | `two-machines-go-back-whole`. `status` lacked saved runs for over 30 s, and `trace` said that there is no such run. The recovery brought them back. | first | P2, U2, U3, D1, D11, D18 |
| C | `old-group-serves-after-a-recovery-elsewhere`. The old group answered without a run that the new one had saved. | first | P2, U3, D1, D18 |
| D | `a-majority-waits-for-one-dead-voter`, `dropped-voter-cannot-stand-in`. Two of three ran, and gave no answer in a minute. | second | U4, D7 |
| E | `grown-cluster-unreachable-without-founder`. | second | D7 |

Each showed wherever it was run, and is taken to be in both commits. `check.py` files B and C mostly under D17, since a recovery is in their records; the rows above are by the list's words.
Two cases that broke at 9815d2ec now held: `pair-with-a-broken-link-waits` (run at the second commit) and `recover-leaves-out-the-node-that-halted-the-group` (at the first). The README's other known issues were not run.

## Verdicts
*Held* means for these jobs and faults only. A row was checked at both commits, unless it says otherwise. Counts are of both. Bugs that were found by other means are not counted here.

| Row | Verdict | Evidence |
| --- | --- | --- |
| P1 | held | every hash, file and receipt equals the reference's |
| P2 | **broken** | B, C; held in the other 69 audits |
| P3 | held | numbered requests and counts, in every audit |
| P4 | held | every unsound program was refused, of 12 kinds or more |
| P5 | held | 33 partitions; the runs whose program was destroyed failed, and said so |
| U1 | held | every run ended in the calm, after 135 kills and 56 pauses |
| U2 | **broken** | A, B; otherwise held, among 67 old or empty disks |
| U3 | **broken** | B, C: an accepted run was unknown for a time |
| U4 | **broken** | A, D |
| U5 | held | 9 runs of `fanout`; those that were timed took 4 to 87 s |
| U6 | held | `tally` kept its checkpoints through a kill and a long pause |
| U7 | held | 36 resets, losses and cut links; the grid at the first commit; at most 16 nodes, not 600 |
| U8 | not checked | needs 600 machines |
| U9 | held | over 100 runs that pass futures on |
| U10 | held | second commit: delays and slow links; a node rejoined through 350 ms |
| D1 | **broken** | B, C; held under kills, pauses and cuts of the leader |
| D2, D3 | held | no submission made two runs, or none; numbers and identities were one to one |
| D4 | held | 34 cancelled runs; no stopped run changed |
| D5 | held | whole again after every tolerated fault |
| D6 | held | a third of the links cut for 100 s (first commit); a pair with a broken link (second) |
| D7 | **broken** | A, D, E |
| D8 | held | 15 restarts of all, 26 power cuts; `catloss` kept its checkpoints on 16 nodes (first commit) |
| D9 | held | three intact copies in the end; one disk lost after another; deleted folders of blobs (first commit) |
| D10 | held | 35 drains, 13 removals |
| D11 | **broken** | B: exit code 2 for a run that had saved results; otherwise held |
| D12 | held | runs of killed clients ended |
| D13 | held | manifests were equal; `verify` saw an altered result |
| D14 | held | reports equal the reference's; the halting job ran at the first commit only |
| D15 | held | the checker's programs, `catloss`, `tangle` and 13 more examples |
| D16 | held | up to six runs of each audit were read from the folders |
| D17 | held | recoveries that were needless, interrupted, behind a partition or after a restore; but see B and C |
| D18 | **broken** | B, C; held for two old disks of five, and a founder rolled back |
| D19 | held | every checkpoint was destroyed, four times |
| D20 | held | full, hung and dead disks, also with power cuts (first commit); six kinds of damaged file |
| D21 | held | a copied folder, and another build; not another JDK |
| D22 | held | another key, noise, idle connections, the dashboard |
| D23 | held | no run stalled; `stall-waits-for-a-quiet-run` was not run |
| D24 | held | 11 greedy runs failed alone; a recursion 29,900 deep |
| D25 | held | three audits across locales, JITs and vector widths; no libraries, and no program aimed at the JIT |
| D26 | held | only 4 jumps of a clock |
| D27 | held | no dead node stayed live, and no healthy one was suspected in the calm |
| D28 | held | the last run of each audit was traced; a schedule replayed |
| D29, D31, D32 | held | an endless loop, a cancelled run verified, killed clients |
| D33 | held | first commit: six nodes on three machines |
| D30, D34 to D37 | not checked | |

A limit is *broken* if it was met.

| Limit | Verdict | Evidence |
| --- | --- | --- |
| L1 | held | a grown cluster's founder began no second history; a lone voter was not rolled back |
| L2 | **broken** | B; two old disks of five held |
| L4 | **broken** | A, D; quick restarts with sound disks held |
| L5 | held | second commit: one voter new and one wiped; not a pair |
| L6 | **broken** | six running runs ended with their control group |
| L9 | **broken** | C; both sides of a partition saved, and a second recovery kept it all |
| L10 | **broken** | the runs whose program was destroyed failed |
| L12 | held | no sound run failed beside a greedy one |
| L15 | **broken** | E; a client that had seen the grown cluster got through |
| L3, L7, L8, L11, L13, L14, L16, L17 | not checked | |
