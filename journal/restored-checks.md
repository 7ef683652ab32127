# Restoring the checker's weakened checks

## The problem
An independent review of the history up to `0922da71` listed the places where [the black-box checker](../testing/promises/README.md) or its list of promises had become weaker.
A second list, made from the brief and the manual alone, had 29 promises that the checker's lacked. Testers of the promises also met three faults of the checker itself.

## The weakened rows

| Row | What had been lost | State |
| --- | --- | --- |
| D9, chunks | Results under `large/` were left out of the count of copies. | **Restored.** `learn_chunks` finds their blobs, as it does for tapes, and each is counted. |
| `neighbours`, D24 | The endless recursion may fail for memory, and nodes restarted unnoticed. | **Restored.** `all` never runs it without `roomy_neighbours`, no other scenario has the excuse, and a node whose uptime falls back breaks D24. |
| `DiskFaults.damage` | An old disk was always a node's first copy. | **Restored.** Of each fault's two strikes, one has the first copy and one a copy that is seconds old. That draw has its own generator, so the others are as before. |
| `refusals`, D21 | The check ended when the clients changed builds. | **Restored.** Throughout an upgrade a client asks for the status of single runs, whose owners must have their build. An audit that never saw owners beside two live builds can't tell. |
| D21, D46 | "Never share a run" was reworded in place, and no two builds gave different bytes. | **Restored.** Both sentences have their first words, marked as retired in favour of D72 and D73. `unlike_builds` audits two builds that differ in a message that a program publishes. Only `OtherJdkDataTest` has JDKs with other data. |
| `trimmed` | The upper bound left out results that other jobs publish. | **Restored for results.** After a last absence the clients stop, and every result of every job is bounded. See below for other blobs. |
| L18 | An interrupted recovery might fail the queue. | **Was already restored,** by `dc66ae5f` and a case of `LostGroupTest`. `interrupted_queue` now does the same to real processes. |
| L20 | A run waited three and a half minutes for a checkpoint's holders. | **Restored.** [The engine now waits less](bugs/runs-wait-for-holders-or-space.md). In `bare_majority` the run must end on the three voters within three minutes, or U4 is broken. Rounds take longer, so fewer fit in the audit. |
| D76 | A change could be made though no disk had logged it. | **Was already restored,** by `b9da0af0` and `LoggedChangesTest`. `unlogged_changes` now checks it through power cuts. |
| `vary` | Fresh runs were judged with `--fast`. | **Was already restored.** |
| The Java audit | See [one harness](one-harness.md#what-is-weaker-or-gone). | **Restored in part,** as follows. |

- **Close looks.** A `Session` is a client that stays. In the `dealt` scenarios one lists a running run up to three times a second, from changing machines, and another polls for a move with pauses of 20 ms.
- **Every report.** In the calm, each finished run's receipt, count of requests, report and traces are compared with the reference's, whether or not anybody followed it. `status` shows only the first few lines of a long report.
- **The five audits that had never run** were run once by a tester at `12a9e77c`, on overloaded cores. `flooded` passed. The other four flagged only D6, as is told below. They have not been run since.
- **Not restored: random requests under faults.** They need the internal protocol, which the checker does not share. `MalformedRequestsTest` still sends them without faults.

A first version of `trimmed` bounded every blob, and failed: 5 of 108 had six copies 200 s after the last run. None was a result. Two were a stopped run's input and its list of hashes, and the
others were probably its program and plan. The manual promises trimming only for results, so the check now stops at those. Why the five stayed was not looked into.

## Faults of the checker

| Fault | Change |
| --- | --- |
| After `--upgrade-from`, a run that had been running had to fail, though from format 7 on it starts again. | It must now start again and save more. Then it is cancelled, and its results are verified. For an earlier format it must still fail. |
| Too few deletions counted as a breach of D71. | A judge can now say that it could not tell, which gives exit code 2. |
| A run that had not *ended* 90 s into a cut broke D6, which promises only progress. | The cut now lasts until the runs end. One that saves nothing for 90 s breaks D6. One that only ends late gives "could not tell", so nothing passes that failed before. |

`PromiseCheckerTest` has a case for each of the first two. The earlier judge calls their records broken, in D44 and D71.
`quick_restarts` broke U4 by [a bug that has since been fixed](bugs/old-disk-loses-its-lease.md). That verdict was right.

## The promises that were missing
They are U11 and D79 to D107. The scenarios `programming`, `scripting`, `bundled` and `operating` check them against answers that a script knows beforehand, so a mistake that a cluster shares with the reference shows too.
D84, D98, D100, D101 and D107 need an altered client, an object store, Kubernetes, Slurm or Maven. Their rows name the tests that cover them, and they come out as "not checked". Where an audit checks only a part of a row, the row says so.

Three expectations were wrong at first, where the manual says nothing, and were corrected: a wiring that never ends gives exit code 2, a refusal's JSON has `accepted` and no `exit_code`, and `rekey` takes no `--json`.

## What was run
The audits had seed 1 and shared overloaded cores, so they confirm no limit of time. The build was `6f40b962`, unless another is named.

| Audits | Outcome |
| --- | --- |
| `chunks`, `neighbours`, `roomy_neighbours`, `dealt_to_disks`, `dealt_at_moves`, `rolling_upgrade`, `refusals`, `bare_majority`, `deleted_runs`, `unlogged_changes`, `bundled`, and a storm after an upgrade from 0.2.0 | Nothing broke. |
| `trimmed`, `unlike_builds`, `programming`, `operating`, `scripting` | The first try met a mistake in the new check. With that mended, nothing broke. |
| `interrupted_queue` | D41 broke, since `status` gave two runs one place, which `c1d5a0f9` fixes. Nothing broke at `d6e05f71`, which has that fix. |
| `dealt_outages` | **P2 was flagged.** A fetch that spanned two restarts of nearly all nodes said that 12 results had no intact copy. Another had them all 2 s later, so nothing was lost. The cause is unknown, and the audit was not run again. |
| `unlogged_changes` on 0.2.0, as a control | D76 broke, as it must. |

`--plant` now also spoils each expected part of each scripted answer, and plants a restart, a shard on another build, another report and a run that an upgrade fails.
All were noticed: 114 mistakes in `programming`, 76 in `scripting`, 144 in `bundled` and 51 in `operating`. Those are mistakes in a record, so they test the judge, and not whether a scenario provokes a bug.
Nobody has seen the new checks of D6, of D9's chunks or of U4 fail.
