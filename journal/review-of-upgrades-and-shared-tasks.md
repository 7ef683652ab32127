# A review of upgrades, shared tasks and the changed tests

An independent review read much of what came between 0fc815ae and 3d692c3b, and staged the failures that it suspected. [The roles](exceeding-the-roles.md) have a page of their own.

## Staged
| assumption | trial | outcome |
| --- | --- | --- |
| Tasks need what earlier ones did. | Small tasks, and then large ones | [The run failed](bugs/shared-tasks-fill-the-heap.md). Fixed. |
| A rewiring process ends by itself. | SIGSTOP | The node waited, with a limit of two hours. It now gives up after ten idle seconds, as for a check. |
| That process has its node's build. | A request for another build, as after a JDK is patched in place | It went on to wire, which would pin the run to a build that no node has. It now declines, and the node's log asks for a restart. |
| A run can start again from any point. | Three nodes of four cores were killed in turn and started on another build, after 15 of 63 results. The rewiring process was killed too. | `verify` found it identical. |

That last run had `--audit`, a gzip file, an empty one, and an appended result that was still open. One task in seven threw, some were long or 25,000 frames deep, and futures were sent on and awaited backwards.
Eight validations hashed objects while the wiring did the same, and the results depended on the wiring's hashes. The client, the node and `verify` all wired it alike.

Without its fix, the test of the stopped process blocked past its limit when called directly. But it passed once under the test runner, after about 15 s, and the review did not find what had ended that process.

Nothing wrong was found by reading the check's process, the replacement of nodes before a verdict, and the new rules for placement and checkpoints. None of those was staged, nor were endless tasks.
An agent that prints to standard output would spoil the rewiring process's messages, by its code.

## Changed tests
| test | verdict |
| --- | --- |
| `LostTwinTest` | Stricter in its outcome. It now waits, since the cluster wires the twin only after 30 s. |
| `LeavingDisksTest` | Stricter. Its submission would now have been refused for its build, whatever its copies. |
| `CheckProcessTest` | The same faults, assertions and limits, through the class that now retries. |
| `AdmissionTest`, `OtherBuildTest`, `BuildTest` | As strict, for the new rule that only another protocol is turned away. `UpgradeTest` has the old concern, that builds never share a run. |
| `RunsTest` | It now tests a refusal. `OtherFormatTest` still has the failure of a run that another build began. |
| `OtherJdkDataTest` | As strict on safety. The message no longer says which of the JDK's data differ, so the test no longer asks that. |
| `PartitionTest` | Its case of 64 shards moved from 64 nodes to 8, and a new case has the new rule for many nodes. `CheckpointSchedulerTest` lost a case with its rule. Neither is a fault test. |
| The others | Only calls, lists, sizes of the heap's parts, and added cases. |

The copy of the script `many-runs-restart-every-node` also waits for queued runs, and so is stricter. That of `one-wrong-bit-is-saved` has the same fault and judge, but adds `--confirm` and a twin's node. So it is **not** as strict:
it says nothing of a run with the default settings, which can still save a wrong bit.

[The one harness](one-harness.md) has a counterpart of each check and fault of the Java audit. At 66397f4b, three more things were weaker than its page said. An old disk was always seconds old, where the audit kept each node's first copy.
After a first recovery it fetched only the runs that a client had been told of. And random requests no longer reach a cluster under load.
