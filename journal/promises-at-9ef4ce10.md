# The promises at `9ef4ce10`

A tester ran 27 audits, and scripts for what those leave out, on 14 overloaded cores. No result was wrong or lost, and the upgrade from 0.2.0 passed. Five later fixes were not in this build.

Of the 143 promises on that tester's list, 114 held, 11 broke, and 18 were not exercised. Six broke in scripts that stage known issues. The other five broke in `swelling_tasks`, where two clients were ended before their runs were, one after 400 s.
That run had saved nothing for at least 30 s. Whether the overload or [the wait for stopped tasks](bugs/retry-meets-the-stopped-tasks.md) caused it was not traced.

Another tester checked `bd3aa9c0` with 18 audits: 106 held, 11 broke, and 26 were not exercised. One break was new, and [is fixed](bugs/trims-hide-a-shared-receipt.md). The others were known issues, of which the later check did not stage all.

## Leads
None has a fix or a test.

- The script of [a second task that fills the heap](bugs/second-task-fills-the-heap-unexcused.md) still failed one run for memory in this check, after four had finished with that fix.
- A run of 12 MiB once failed for memory beside one that fits no heap. So, once, did tasks of 100 MiB inside long streams, on starved nodes.
- `oasis` accepts `"gulmc": 0`, though it refuses `false`.
- The report of a recovery says "end unknown" of a run that it keeps running.
