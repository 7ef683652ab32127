# The promises at b16509c

An independent tester ran [the checker](../testing/promises/README.md) against `b16509c`, unchanged, with every node a process of its own.
The checker had one change: each node now has a `/dev/shm` of its own, so that a power cut or a reboot takes its memo, and a kill does not.

**No result was wrong or lost, and no new bug was found.** U4 and D7 are still broken by the open bug `a-majority-waits-for-one-dead-voter`, when all
voters stop and one stays down. Its other case, a restart beside a silent voter, now holds. The checker also counts P2 as broken once, for a warning that it misreads.

## What ran

25 audits, with 156 runs, 3,947 results, 1,800 commands, 238 faults and 56 recoveries. 122 runs finished, 25 were cancelled on purpose, and 9 failed as they had to:
three halted by design, three ran out of memory, one ran out of stack, one had its program destroyed, and one was ended by `cluster recover`. 81 faults struck while a run was spread.

They shared nine cores, up to six at a time, so `status` often took 5 to 8 s or more, and **most audits had only 3 to 9 runs.** That is a broad check, but a thin one. None was repeated.

| Audit | Seed | Faults | Runs | Outcome |
| --- | --- | --- | --- | --- |
| `storm`, 5 nodes | 60001 | 20 | 7 | held |
| `back_to_back`, 3 nodes | 60001 | 59 | 5 | held |
| `grow` | 60001 | 20 | 4 | held |
| `large_jobs`: `fanout` and `tally` | 60001 | 16 | 6 | held |
| `neighbours` | 60001 | 6 | 16 | held |
| `delays` | 60001 | 12 | 5 | held |
| `power_storm` | 60001 | 17 | 3 | held, through six power cuts, three of them of all nodes |
| `bad_disks` | 60001 | 7 | 11 | held |
| `damaged_files` | 60001 | 6 | 5 | held |
| `disk_after_disk` | 60001 | 6 | 6 | held |
| `lost_state` | 60001 | 5 | 8 | P2 by the checker's count; see below |
| `reseated` | 60001 | 10 | 5 | held |
| `recovered` | 60001 | 2 | 6 | held |
| `restored` | 60001 | 1 | 4 | held |
| `two_old_disks`, with the memos gone | 60001 | 4 | 4 | held |
| `replaced_voters`, with the memos gone | 60001 | 5 | 6 | held |
| `founder_rolled_back` | 60001 | 4 | 7 | held |
| `silent_and_restarted` | 60001 | 2 | 4 | held |
| `one_stays_down` | 60001 | 1 | 3 | **U4, D7** |
| `aimed`, **56 nodes** of 110 MiB, one program, one submitter | 60002 | 7 | 9 | held, but no run needed a recovery |
| `new_and_wiped` | 60003 | 9 | 5 | held |
| `one_wiped` | 60003 | 1 | 2 | held |
| `shared_machines` | 60003 | 7 | 15 | held |
| `unlike_machines` | 60003 | 7 | 4 | held |
| `strangers` | 60003 | 4 | 6 | held |

Not run: `many`, `long_cuts`, `long_outages`, `power_cuts`, `dead_and_restarted` and `removed_beside_dead`. Nor was the heavier `aimed`, with three programs and two submitters,
which missed a limit of time [at 5b89789](promises-at-5b89789.md). The lighter one does not replace it.

- **`one_stays_down`.** Four of five voters, restarted with their own disks after all were killed, gave no answer for the 100 s until the fifth was back. A memo opens a seat only beside
  a voter that never stopped, and here there is none. Nothing was lost.
- **`silent_and_restarted`.** The first answer came 37 s after the restart, to a `status` that began after 28 s. One that began after 11 s was killed by its client's limit, 12 s later. The third voter was away for all of it.
- **`lost_state`.** The scenario destroys every copy of all that an endless run has, but for its results. A `results --out` then fetched all 36 of those with their saved hashes, exited with 0,
  and warned, truly, that "the hashes of the run's input were not found". `check.py` takes any "not found" for a lost result. The last listing and fetch had all 36 too.
  The check is too wide, and was left as it is, so this audit fails whenever a reader fetches at that moment.

## Verdicts

A row that held did so for these jobs and faults only.

| Row | Verdict | Notes |
| --- | --- | --- |
| P1 | held | No faulty machine was staged, so the open `replay-misleads-other-shards` was not met. |
| P2 | held by the record; **broken** by the checker's count | `lost_state`, as above. The open `two-machines-go-back-whole` and `old-group-serves-after-a-recovery-elsewhere` were not staged. |
| P3 | held | |
| P4 | held | One racy program, nine times. An altered client was not tried. |
| P5 | held | A run whose program was destroyed failed, and said so. |
| U1 | held | No sound run failed but by a recovery, and all ended. The overload that broke it at 5b89789 was not staged. |
| U2 | held | 10 audits had old, empty or vanished disks. |
| U3 | held | |
| U4 | **broken** | `one_stays_down`. It held with one voter silent and another restarted. |
| U5 | held | About 90 s under faults, and 17 s in the calm. |
| U6 | held in part | Runs of 3 million requests gave the right bytes under faults, but the replay was not timed. |
| U7 | held | Up to 56 nodes, and not 600. Also through the grid. |
| U8 | not checked | |
| U9 | held | |
| U10 | held | A node rejoined through a steady delay of 350 ms. |
| D1 | held | |
| D2 | held | |
| D3 | held | |
| D4 | held | |
| D5 | held | |
| D6 | not checked | Links were cut for seconds only. |
| D7 | **broken** | `one_stays_down`. |
| D8 | held | With every voter back, with memos and without. |
| D9 | held | Also when every disk was lost, one after another. |
| D10 | held | Copies were counted as seven drains and removals returned, once beside rotten and unreadable ones. |
| D11 | held | |
| D12 | held | |
| D13 | held | `verify` noticed an altered result. |
| D14 | held | |
| D15 | held | Kernels and lending were not confirmed. |
| D16 | held | |
| D17 | held | No recovery was made across a partition. |
| D18 | held | Voters were not formatted again. |
| D19 | held | Every checkpoint was destroyed twice, under running runs. |
| D20 | held | Power cuts; full, hung, dead and unreadable disks; six kinds of damaged file. |
| D21 | held | For a copied folder. Other builds and JDKs were not checked. |
| D22 | held | |
| D23 | held | |
| D24 | held | Three runs out of memory and one out of stack failed alone. The recursion of 30,000 was not checked by itself. |
| D25 | held | One program, across locales, zones, charsets and JITs. No run needed a recovery there, and no library was used. |
| D26 | not checked | No jump of a clock was drawn. |
| D27 | held | As far as answered `status` shows. Which shards roll back was not checked. |
| D28 | held | For traces. The replay of a simulation was not checked. |
| D29 | held | An endless loop was drained twice, and another cancelled. |
| D32, D33 | held | |
| D30, D31, D34 to D37 | not checked | |
| L1, L2, L5, L12 | not met | Each was staged, L1 and L2 in one form only. |
| L4 | not met | With a silent voter and a restarted process. A reboot in its place is part of the open bug, and was not staged. |
| L6, L10 | met, as documented | A recovery ended a running run, and a run without its program failed. |
| L15 | not met | A client that had used the grown cluster reached it without its founder. One with an unused folder, which is an open bug, was not tried. |
| L3, L7 to L9, L11, L13, L14, L16 | not checked | |
| L17 | in part | 56 nodes were audited, on one machine. |

## Does the checker catch what it claims to?

- All 19 planted mistakes were noticed in the record of `storm`.
- The control `lying_disks` (60004, not counted above) broke P2, U3 and D3, as it must. So a power cut still drops unsynced writes, now that each node has mounts of its own.
- The record notes each reboot, with the number of files that it took from `/dev/shm`: 26 memos in 32 reboots.
- The nodes of one audit still share one cluster's folder, so what they keep there is never lost or old on one machine alone.

## To repeat it

The first command took 23 minutes on nine cores, and the others five each.

    checker/all --seed 60001 --cores 10 --only '^(storm|back_to_back|grow|neighbours|power_storm|bad_disks|lost_state|large_jobs|reseated|recovered|delays|disk_after_disk|damaged_files|two_old_disks|restored|replaced_voters|silent_and_restarted|one_stays_down|founder_rolled_back)$'
    checker/audit --seed 60002 --scenario aimed --heap 110m --minutes 2 --jobs Serving-a --submitters 1 --think 8
    checker/all --seed 60003 --cores 9 --only '^(unlike_machines|strangers|new_and_wiped|one_wiped|shared_machines)$'
