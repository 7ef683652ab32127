# The promises at 5b89789

An independent tester ran [the checker](../testing/promises/README.md) against `5b89789`, unchanged, with every node a process of its own.

**No result was wrong or lost.** U4 and D7 are broken by the open bug `a-majority-waits-for-one-dead-voter`. U1 and D11 missed a limit of time
on 56 overloaded nodes, where the known `overload-keeps-restarting-seats` also left a cluster with no fault at all without an answer for about three minutes.
D5 missed a limit once, because the checker's own clients were starved. No new bug was found.

## What ran

28 audits, with 177 runs, 5,226 results, 1,603 commands, 163 faults and 52 recoveries. 154 runs finished, 19 were cancelled on purpose, and
4 failed as they had to: two halted by design, one ran out of memory, and one had its program destroyed. 52 faults struck while a run was spread.

They shared six cores, four or five at a time, so `status` often took 5 to 17 s, and **most audits had only 3 to 10 runs and few faults.** That is a broad check, but a thin one.

| Audit | Seed | Faults | Runs | Outcome |
| --- | --- | --- | --- | --- |
| `storm`, 5 nodes | 58901 | 19 | 8 | held |
| `recovered`, `long_outages`, `reseated`, `new_and_wiped`, `replaced_voters`, `dead_and_restarted` | 58901 | 22 | 39 | held |
| `delays` | 58901 | 12 | 4 | D5 and U10; see below |
| `power_cuts` | 58911 | 10 | 4 | held |
| `lost_state` | 58921 | 5 | 7 | held |
| `bad_disks` | 58922 | 7 | 8 | held |
| `disk_after_disk` | 58923 | 6 | 6 | held |
| `damaged_files` | 58924 | 6 | 5 | held |
| `neighbours` | 58925 | 4 | 15 | held |
| `two_old_disks` | 58928 | 4 | 6 | held |
| `founder_rolled_back` | 58929 | 4 | 13 | held |
| `restored` | 58930 | 1 | 5 | held |
| `unlike_machines` | 58931 | 7 | 3 | held |
| `shared_machines` | 58932 | 7 | 10 | held |
| `strangers` | 58933 | 4 | 9 | held |
| `one_stays_down` | 58934 | 1 | 3 | **U4, D7** |
| `one_wiped` | 58935 | 1 | 2 | held |
| `removed_beside_dead` | 58936 | 2 | 10 | held |
| `silent_and_restarted` | 58938 | 2 | 3 | **U4, D7** |
| `storm`, 3 nodes, `fanout` and `tally` | 58950 | 10 | 5 | held |
| `storm`, **56 nodes** of 110 MiB | 58960 | 14 | 3 | held, but all or most nodes were killed twice, and no run was running at a fault |
| `aimed`, **56 nodes**, three programs, two submitters | 58961 | 0 | 5 | **U1, D11**, on time |
| `aimed`, **56 nodes**, one program, one submitter | 58962 | 15, all on spread runs | 4 | held, through 6 recoveries |

Not run: `grow`, `back_to_back`, `long_cuts` and the new `power_storm`, which has yet to run to its end. A first `bad_disks` (58901) is not counted, since it ended after one of its seven faults.

- **58934 and 58938.** Four of five voters after a restart of all, and two of three beside a silent one, gave no answer for the 100 s until the last was back. Nothing was lost.
- **58961.** With three runs on 56 nodes and six cores, and no fault, no `status` was answered from 86 s to 264 s, and the voters' logs show no leader for much of that. The cluster came back by itself.
  The last `submit` then outlasted the checker's 120 s while it was still saving results. Every run ended with the reference's bytes. 58962 is a lighter audit, and does not replace this one.
- **`delays`.** The restarted node was live, and the cluster settled, within 94 s, as two answers in the record show. But each `status` that the scenario itself asked was killed at its limit of 20 s. It was not repeated.

## Verdicts

A row that held did so for these jobs and faults only.

| Row | Verdict | Notes |
| --- | --- | --- |
| P1 | held | The known issues on memory were not provoked. |
| P2 | held | `two-old-disks-of-a-regrown-cluster`, which is open and breaks it, was not staged. |
| P3 | held | |
| P4 | held | One racy program, twice. An altered client, which is an open bug, was not tried. |
| P5 | held | A run whose program was destroyed failed, and said so. No faulty machine was staged. |
| U1 | **broken**, on time | 58961. No sound run failed, and all ended. |
| U2 | held | 9 audits had old, empty or vanished disks. |
| U3 | held | |
| U4 | **broken** | 58934, 58938. It held with three of seven dead, and with one dead and one restarted. |
| U5 | held | Under kills, one run took about two minutes, most of it without a majority. In the calm, 18 s. |
| U6 | not checked | Two runs of 3 million requests gave the right bytes through kills, but the replay was not timed. |
| U7 | held | Up to 56 nodes, and not 600. |
| U8 | not checked | |
| U9 | held | |
| U10 | **broken** by the checker's count | `delays`; the record suggests that it held. |
| D1 | held | |
| D2 | held | |
| D3 | held | |
| D4 | held | |
| D5 | **broken** by the checker's count | `delays`, as above. The silence of 58961 is also against its sense. |
| D6 | not checked | Links were cut for seconds only. |
| D7 | **broken** | 58934, 58938. |
| D8 | held | With every voter back. |
| D9 | held | Also when every disk was lost, one after another. |
| D10 | held | Copies were counted as eight drains and removals returned, once beside rotten and unreadable ones. |
| D11 | **broken**, on time | 58961. No exit code was untrue, and no stack trace was printed. |
| D12 | held | |
| D13 | held | |
| D14 | held | |
| D15 | held | Kernels were not used, and lending was not confirmed. |
| D16 | held | |
| D17 | held | No recovery was made across a partition. |
| D18 | held | Voters were not formatted again. |
| D19 | held | Every checkpoint was destroyed twice, under running runs. |
| D20 | held | Power cuts; full, hung, dead and unreadable disks; six kinds of damaged file. |
| D21 | held | For a copied folder. Other builds and JDKs were not checked. |
| D22 | held | |
| D23 | held | |
| D24 | held | One run out of memory. No run out of stack was drawn, and the recursion of 30,000 was not checked. |
| D25 | held | One program, across locales, zones, charsets, JITs and restores. No library. |
| D26 | held | Two jumps of a clock. |
| D27 | held | As far as answered `status` shows. Which shards roll back was not checked. |
| D28 | held | For traces. The replay of a simulation was not checked: two tries ran out of time. |
| D29 | held | An endless loop was drained twice, and another cancelled. |
| D32, D33 | held | |
| D30, D31, D34 to D37 | not checked | |
| L1, L2, L5, L12 | not met | Each was staged, L1 and L2 in one form only. |
| L4 | **met** | With a silent voter, but not with one that refuses connections. |
| L15 | not met | A client that had used the grown cluster reached it without its founder. |
| L6, L10 | met, as documented | The group was recovered after losing its majority, and a run without its program failed. |
| L3, L7 to L9, L11, L13, L14, L16 | not checked | |
| L17 | in part | 56 nodes have now been audited, on one machine. |

## Does the checker catch what it claims to?

- All 19 planted mistakes, seven of them new, were noticed in two real records.
- The new control `lying_disks` (58926) makes the nodes' syncs do nothing, and cuts the power. It broke P2, U3 and D3, as it must. So a power cut really drops unsynced writes, and the loss is seen.
- Two ways to pass without testing were found, and closed. A scenario that could not see a whole cluster ended early in silence, and an audit could pass with no fault.
- Nodes starved the clients, since Linux shares CPU out by session. Each client now has its own. The audits of seed 58901 ran before that change.
- The first judgement of `lost_state` took the run's own error, that its program was gone, for a lost result. The new check was corrected, and the same record judged again.

## A repeat of 25 minutes on 12 cores

The time is estimated from the audits above. These cover the most ground, with the scenarios that did not run here. The large cluster runs alone, since it fills the cores.

    checker/all --seed 60001 --cores 9 --only '^(storm|back_to_back|grow|neighbours|power_storm|bad_disks|lost_state|large_jobs|reseated|recovered|delays|disk_after_disk|damaged_files|two_old_disks|restored|replaced_voters)$'
    checker/audit --seed 60002 --scenario aimed --heap 110m --minutes 2 --jobs Serving-a --submitters 1 --think 8

`one_stays_down` and `silent_and_restarted` are left out, since they break U4 for as long as their bug is open.
