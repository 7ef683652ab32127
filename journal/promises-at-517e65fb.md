# The promises at `517e65fb`

This check followed rolling upgrades, roles, guessed losses and shared tasks. Its author wrote none of the runtime. [The verdicts](../docs/promises.md#verdicts) say which audits ran on which commit.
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
