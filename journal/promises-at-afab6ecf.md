# The promises at afab6ecf

Twins, spot checks, audits, deletion, the archive, spills and format 6 were new, and the last check had run no recovery and no upgrade.
An independent review added rows D60 to D69 and five scenarios, and ran 43 audits. [The verdicts](#the-verdicts) list them.
Their counts of runs and results leave out twins, and runs that were audited or deleted. Each upgrade was a storm of one minute on three nodes, with `--upgrade-from` a build of `b6d3a6d5` or `b606e34e`.

## What broke
- `confirmed_runs`: [a run waited for a twin that never came](bugs/run-waits-for-a-twin-that-never-comes.md). That is fixed in part.
- `disk_after_disk`: [a vanished folder came back in format 0](bugs/vanished-folder-comes-back-in-format-0.md). That is fixed.

Each audit held when it was run once more, after its fix. Both bugs need a fault within a second or a few, so the tests show the fixes, and those audits may not have met them.

## A mistake of the checker's
The first `audited_runs` broke D9: three tapes seemed short of copies. They were of 1.9 to 36 MB, and so in chunks, and the checker looked for a file with each one's whole hash.
It now finds the blobs that a large tape is made of, and asks the same number of copies of each. On the disks of that audit, each of the largest tape's 20 chunks had its four.
The second `audited_runs` had only two audited runs, where the first had 13, since a node then took 15 s to start.

Runs that a scenario deletes had been left out of every other check. What was fetched of them is now compared with the reference.

## The main job
`flood` under the standard faults, on six nodes with about a quarter of a core each, had saved 13 of 402 results after five minutes, and was stopped with no verdict.
`medium` took 210 s in the same conditions, with one stall of 64 s. With a core for each node it took 34 s, so only three faults struck it, and `flood` took 229 s, with no stall over 8 s.

## What the new scenarios don't show
- No machine computes wrongly, so they show that twins and spot checks raise no false alarm, and not that they catch anything.
- In the two audits of `spoilt_spills`, five of twelve faults made a node restart for a spill that it could not read back. Two of those gave `null` as the reason. No flipped byte was read back.
- `recovered_queue` asks only that the back half of the queue finish, since the front may have begun before the fault.

## The verdicts

The black-box checker saw **no wrong byte, and no result lost to a tolerated failure.** Every node was a process, and no cluster had more than nine. They shared 11 cores of a machine whose load was 50 to 190.
Each audit ran once on a commit, with seed 1.

| Commit | Audits | Faults | Runs | Results | Broke |
| --- | --- | --- | --- | --- | --- |
| `afab6ecf` | `storm`, `recovered`, `chunks`, `lost_zone`, `spoilt_spills` | 57 | 45 | 2,362 | nothing |
| `5322dec7`, before changes to fetches and checkpoints | `storm`, `recovered`, `restored`, `deleted_runs`, `archived_runs`, `disk_after_disk`, `scaled_down`, `queued_runs`, `refusals`, `dead_and_restarted` | 92 | 120 | 4,299 | nothing |
| `9ca014b5`, before fixes to recovery and for a vanished folder | `confirmed_runs`, `audited_runs`, `power_cuts`, `damaged_files`, `disk_after_disk`, `shared_machines`, `strangers`, and six cases of the control group | 81 | 92 | 2,041 | U1, U2, D5 |
| `c3db1325`, before a twin's submission was retried | `storm`, the six recoveries and restores, upgrades from formats 3 and 5, `bad_disks`, `spoilt_spills`, and `deleted_`, `confirmed_`, `audited_` and `archived_runs` | 138 | 117 | 7,418 | U1, and so D8, D23 and D60; and D9, by the checker's mistake |

At `afab6ecf` all 22 planted mistakes were noticed. There `bench/run flood --seed 1 --nodes 6 --cores 1 --heap 3g --faults standard` gave every byte right through 23 faults.
`medium` did so through 3, and at `c3db1325` through 17.

| Row | Verdict |
| --- | --- |
| D12, D60 | **Broken** if the client dies between a run and its twin, by [`run-waits-for-a-twin-that-never-comes`](bugs/run-waits-for-a-twin-that-never-comes.md). So is U1, if the cluster is then away for a minute. |
| U1, U2, D5 | Broken by [a data folder that vanished](bugs/vanished-folder-comes-back-in-format-0.md), and held once that was fixed. |
| U4, D7, D43 | **Still broken,** by [`old-disk-loses-its-lease` and `finished-run-is-not-computed-again`](../docs/known-issues.md), though no audit met those this time. |
| D61 | Held. Those three runs counted 178 samples that a replay agreed with, and the audits don't count theirs. |
| D67 | Held in part: nothing was left once the runs had ended. Their greatest use of the disks was not measured. |
| D58, D63, D70 | Held, but nothing checked that vectors were used, the archive was a folder, and the retention rule was off. |
| U5, U8, U10, D6, D19, D25, D30, D34 to D37, D39, D45, D46, D48, D54 to D57, D59, D68, D69 | Not checked on these commits. |
| P1 to P5, and the other U and D rows | Held, for these jobs and faults. P5 met partitions, but no run whose state was destroyed. |

These audits were not run: `slow_return`, `many`, `aimed`, `quick_restarts`, `quick_restarts_of_five`, `bare_majority`, `preempted`, `trimmed`, `backlog`, `delays`, `neighbours`, `roomy_neighbours`, `long_outages`, `back_to_back`, `frequent_kills`, `grow`, `reseated`, `large_jobs`, `power_storm`, `lost_state`, `unlike_machines`, `voters_first`, `crashed_aggregator`, `examples`, `silent_and_restarted`, `one_stays_down`, `unreachable_results`, `long_cuts`, `grid`, `one_node`, `two_nodes`.
