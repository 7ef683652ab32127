# The promises at `517e65fb`

This check followed rolling upgrades, roles, guessed losses and shared tasks. Its author wrote none of the runtime. [The verdicts](#verdicts) say which audits ran on which commit.
The final commit was audited for only a quarter of an hour, so most kinds ran on two earlier ones, or not at all.

## Changes to the list and the checker
- D72 to D78 and L23 are new, with the scenarios `rolling_upgrade`, `roles`, `brief_silences` and `swelling_tasks`. [Five more scenarios](one-harness.md) came from the Java audit.
- D21 said that nodes of two builds are never both live, and `refusals` checked that. They now may be, so it checks that the other build's node joins and gets no shard. D46 changed likewise. L10, L11 and L13 follow the documents.
- The reference ran out of its 1 GB on `Swelling` with 12 cores, though it had not with 6. It seems to run tasks side by side too. It now gets 4 GB for that workload, and the nodes' heaps are as before.

## Assumptions in the newest code
| Assumption | What was tried | Outcome |
| --- | --- | --- |
| A shard's next tasks allocate about as much as its last. | `Swelling` has rounds of small tasks, and then of tasks that take 150 MiB of a heap of 500. | At `782ab629` four runs of four failed on four cores, while a node of one core got through both large rounds that were waited for. [It was fixed.](bugs/shared-tasks-fill-the-heap.md) |
| The node that wires a run anew lives until it has done so. | `rolling_upgrade` kills it. | The run finished with the right bytes. |
| A node that is silent after two losses is lost too. | `brief_silences` | Nothing broke. No command shows whether a run did guess. |
| A JVM writes only what its program does to standard output. | `JAVA_TOOL_OPTIONS=-XX:+PrintCommandLineFlags`, standing in for an agent | At `782ab629`, `idem node` did not start, since the launcher took that line for an option. By reading, `RewireProcess` would take it for a length. |
| A node's child process has the node's build. | `-Djava.locale.providers` changes the build, and is not passed on. | That option is refused, so the guess was wrong. By reading, a JDK that is patched under a running node would still do it, which the documents forbid. |

## One breach that did not recur
At `782ab629`, `one_stays_down` broke U4: four restarted voters waited for the fifth. Four audits and another cluster then shared three cores, and the nodes still refused connections 13 s after their start.
So they had probably outstayed their leases of 15 s, which is the known issue `a-majority-waits-for-one-dead-voter`. It ran once more, at `5c7534de` with more cores, and held.

## One audit that was void
At `517e65fb`, `lost_group` was started twice in one folder by mistake. The second start rebuilt the programs' jar and truncated the record, and the first then reported D13: manifests unlike the reference's.
A manifest has the jar's hash, which would explain that, though the reference's lines of the record are gone. No result differed. In a folder of its own, the audit held.

## Verdicts

This check was of **`517e65fb`**. It saw **no wrong byte, no lost result and no hang,** and all 27 mistakes that were planted in one of its records were noticed.
Few kinds of audit fitted in its time, so the table also has two commits from earlier that day. Each audit ran once on a commit, with seed 1, but for two that the checker's own mistakes spoilt. Every node was a process, and they shared at most 12 cores of a busy machine.
`aimed` had 56 nodes, and `grid` had 12 that routed through each other.

| Commit | Audits | Faults | Runs | Results | Broke |
| --- | --- | --- | --- | --- | --- |
| `517e65fb` | `storm`, `aimed`, `grid`, `rolling_upgrade`, `roles`, `deleted_runs`, `lost_zone`, `power_cuts`, `swelling_tasks`, `two_old_disks`, `lost_group` | 149 | 112 | 6,387 | nothing |
| `5c7534de`, before a renaming and the fix to shared tasks | `back_to_back`, `backlog`, `bare_majority`, `crashed_aggregator`, `examples`, `frequent_kills`, `grid`, `grow`, `large_jobs`, `long_outages`, `neighbours`, `one_stays_down`, `power_storm`, `preempted`, `quick_restarts`, `reconfigured` | 312 | 262 | 14,556 | nothing |
| `782ab629`, also before changes to stubs, checkpoints and roles | `dealt_outages`, `dealt_to_disks`, `dealt_at_moves`, `lost_group`, `brief_silences`, `delays`, `lost_state`, `one_stays_down`, `silent_and_restarted`, `unlike_machines`, `unreachable_results`, `strangers`, `refusals`, `roles`, `rolling_upgrade`, `swelling_tasks` | 134 | 160 | 9,103 | U1, D24 and D78, by [a bug that is fixed](bugs/shared-tasks-fill-the-heap.md); U4 and D7 |

| Row | Verdict |
| --- | --- |
| U4, D7 | **Still broken,** by [`a-majority-waits-for-one-dead-voter` and `old-disk-loses-its-lease`](../docs/known-issues.md). At `782ab629`, `one_stays_down` probably met the first. |
| U5, U6, U10, D6, D12, D19, D22, D25, D29, D31, D32, D39, D54, D55, D77 | Held on one of the two earlier commits, and not checked on the last. Nothing shows that a run made the guess of D77. |
| U8, D30, D33 to D37, D40, D44 to D46, D48, D50, D52, D56, D57, D59, D60, D62 to D69 | Not checked on any of the three. That includes twins, the archive, and importing an earlier format. |
| P1 to P5, and the other U and D rows | Held at `517e65fb`, for these jobs and faults. There P5 met partitions, but no run whose state was destroyed. The two builds of D72 and D73 differed by one unused file, and the retention rule of D70 was off. |

These audits ran on none of the three: `slow_return`, `many`, `bad_disks`, `quick_restarts_of_five`, `confirmed_runs`, `audited_runs`, `archived_runs`, `spoilt_spills`, `recovered_queue`, `queued_runs`, `chunks`, `trimmed`, `restored_in_part`, `scaled_down`, `roomy_neighbours`, `recovered`, `voters_first`, `recovered_apart`, `interrupted_recovery`, `replaced_voters`, `dead_and_restarted`, `removed_beside_dead`, `one_wiped`, `restored`, `founder_rolled_back`, `damaged_files`, `disk_after_disk`, `shared_machines`, `new_and_wiped`, `long_cuts`, `one_node` and `two_nodes`.
Five more have never been run: `heavy_state`, `dealt_on_grid`, `gathered`, `sudden` and `flooded`.
