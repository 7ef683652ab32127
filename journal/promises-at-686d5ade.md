# The promises at `686d5ade`

An independent check added D108 to D121 to [the list](../testing/promises/PROMISES.md), with four audits: `fenced_apart`, `remembered`, `collections` and `reused_runs`. It then ran 26 audits with seed 47, on five commits, as changes landed.
They had 261 faults, 248 runs and 6,960 results. **No result was wrong or lost.** Three promises broke, and two of those were fixed at once.

| Commit | Audit | Faults | Runs | Results | Broke |
| --- | --- | --- | --- | --- | --- |
| `136b5e0f` | `fenced_apart` | 1 | 27 | 537 | D108 |
| `136b5e0f` | `remembered` | 14 | 4 | 90 | nothing |
| `136b5e0f` | `recovered_apart` | 1 | 7 | 150 | nothing |
| `136b5e0f` | `archived_runs` | 19 | 10 | 210 | nothing |
| `136b5e0f` | `restored` | 1 | 6 | 130 | nothing |
| `136b5e0f` | `recovered` | 2 | 7 | 340 | nothing |
| `136b5e0f` | `deleted_runs` | 12 | 10 | 345 | nothing |
| `bbe6e97e` | `collections` | 20 | 9 | 134 | nothing |
| `bbe6e97e` | `storm` | 25 | 11 | 521 | nothing |
| `bbe6e97e` | `fenced_apart` | 1 | 28 | 550 | D11 |
| `bbe6e97e` | `storm --upgrade-from` | 22 | 12 | 514 | nothing |
| `cfa03e58` | `scripting` | 1 | 2 | 50 | nothing |
| `cfa03e58` | `lost_zone` | 6 | 10 | 216 | nothing |
| `cfa03e58` | `roles` | 21 | 16 | 330 | D76 |
| `cfa03e58` | `lost_group` | 1 | 7 | 402 | nothing |
| `8b514943` | `storm --grid` | 23 | 6 | 292 | nothing |
| `8b514943` | `power_cuts` | 9 | 3 | 166 | nothing |
| `8b514943` | `sick_machines` | 14 | 4 | 206 | nothing |
| `686d5ade` | `fenced_apart` | 1 | 28 | 560 | D110 |
| `686d5ade` | `reused_runs` | 11 | 5 | 110 | could not tell |
| `686d5ade` | `programming` | 1 | 2 | 50 | D115, D80, D81, D90 |
| `686d5ade` | `storm` | 24 | 8 | 381 | nothing |
| `686d5ade` | `sick_machines` | 14 | 4 | 206 | nothing |
| `686d5ade` | `remembered --minutes 0.1` | 5 | 3 | 70 | nothing |
| `686d5ade` | `reused_runs` | 11 | 17 | 350 | nothing |
| `686d5ade` | `programming` | 1 | 2 | 50 | nothing |

Seven scripts that stage earlier losses and wrong answers ran on `bbe6e97e`. Six found their bugs gone. The seventh, for an old group that serves after a recovery elsewhere, could not stage its case, since that recovery is now refused.
Its adapted copy passed both with an archive and without.

## What broke

- **D11 and D111: a refused `submit` had made its run.** After a fenced recovery, a client that reached both sides exited with "the cluster is behind what this client has seen", and named no run. The run was number 1012 of the new group, and finished.
  By reading, the first attempt reached the new leader, which answered late, and the repeat met the old one. `134db356` calls such a change unconfirmed. The later `fenced_apart` did not break these rows, but the race needs luck, so `LateAnswerTest` is the better evidence.
  The same record has a false warning that the client's memory can't be written. An interrupt is only a guess at its cause.
- **D76: a line of `idem changes` changed its time** by 1 and 4 s when its outcome arrived, since the listing showed only the second record. `fc7ae8f9` keeps the time of asking. `roles` was not repeated on it.
- **D110: a cancel in the archive did not show.** The old side cancelled a run that had two results, and the surviving disks had one. The recovery listed it as failed, with advice to submit it again. It stayed stopped, and was listed as cancelled once the sides had met and been recovered.
  In the two earlier audits it was listed as cancelled at once. The archive's page now states this limit, and the judge still counts it as a breach.

## What was wrong in the checker

- The first `fenced_apart` broke D108 twice by its own faults. It called a command `release`, which is `hold --release`. It also took a `status` with `"behind":true` and a warning for an answer, though that is documented. The judge now allows only that.
- The first `remembered` passed its check of `cluster permit` for the wrong reason: exit code 2 was for `--json`. It now needs the refusal's words. It also asked only once whether a cluster stays silent, and now asks for 30 s.
- `programming` expected `{z=2, a=1, new=0}` of a descending map that gets a key after it was sent. That was the old bug, in which the comparator was lost. It now expects `{z=2, new=0, a=1}`, as plain Java gives. That one text broke D80, D81 and D90. The new check of D115 lacked `--out` for `reference`.
- The first `reused_runs` looked for reuse in a summary that `--json` does not print, and so could not tell. Its record has a run that reused 859 tasks, with the reference's bytes.

## What this does not show

Four to six audits shared eight cores with other work, and the machine's load was 50 to 180 on 32 cores. The median `status` took up to 8 s. No audit missed a limit of time, but few runs fitted in each. In the last `sick_machines` no fault found a run on several nodes.

`chunks`, `recovered_queue`, `roles` on its fix, and every audit that the table lacks were not run. `power_cuts` on `686d5ade` was stopped by hand, since it had been started twice.
Nothing audited writes to S3, the retention rule after a recovery, a release in the archive, reuse after an edit of the code, or how soon a slow machine loses its work.
