# Shared tasks filled the heap

**Symptom.** A run whose small tasks were followed by tasks of 40 MB finished on a node of one core and 256 MiB, and failed for lack of memory on one of 8 or 12.

**Cause.** A node's loans to its own workers were bounded only by what earlier tasks had allocated, and a full heap never turned them off.

| option | verdict |
| --- | --- |
| Measure each loan after every slice, and leave its tasks to their shard once the loans together exceed their quarter of the heap. | Taken, since it usually keeps the heap from filling at all. It is not enough: eight cores can allocate much in one slice, and tasks of 104 MB still stopped the run. |
| If the heap fills on a node that has shared tasks, place the run anew, and have that node's next host share none. | Taken. It costs the work since the last checkpoint, and that node's other cores for those tasks. A run that fits nowhere now fills a node twice before it fails. |
| Never share tasks that allocate. | Only reasoned. Nobody knows beforehand which do. |

[A restart](shared-tasks-fail-a-run-after-two-restarts.md) needed a fix of its own. Tasks that each began with one large array did not fail the run even before, probably since it was
the borrower's allocation that failed, which only ends the loan. `SharedTasksTest` has the case of 104 MB.
