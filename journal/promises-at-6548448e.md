# The promises, checked after the voters' copies, the queue and format 4

An independent review, which had written none of the runtime, ran [the black-box checker](../testing/promises/README.md) as the changes were merged.
[The manual](../docs/promises.md#verdicts) has the counts and the verdicts. This page has what the checker itself got wrong, and what was learnt.

## The checker had gone soft without a change of its own
The first 14 audits passed with the checker as it was. Reading it beside the new JSON showed that it now asked too little.

| what | why | now |
| --- | --- | --- |
| What a followed `submit` had fetched was no longer held against later listings. | The checker took an answer with `run` for a detached one, and every answer has that now. | Mended, and a 22nd mistake is planted to show it. |
| A cluster with only queued runs counted as calm. | It waited for the phase `running`. | Queued runs must end too. |
| Three copies were enough, on any disks. | That was the old design. | The manual's table, counted by machines and by voters. `scripts/audit` counts them too, by disks. |
| A drain had to leave two copies. | Likewise. | Also a majority of the voters. |

The first records were judged again with the mended `check.py`. Their counts of copies were the old ones, so `storm`, `grow` and the scenarios of disks were repeated at `5bf22c3f`.

## New scenarios, and wrong guesses
- **`queued_runs` hardly queued.** Six schedulers whose clients are JVMs submit too slowly: two answers of 48 showed a queue, of one run. It does test keys. `backlog` sends sixteen runs at once, had 14 waiting, and says that it could not tell if fewer than three are.
- **The queue lets more in after a restart of all nodes.** Five queued runs started while six were still being recovered, probably since the cores looked idle. That cost only time.
- **`trimmed` first blamed the product.** With both seeds a result kept six or seven copies for 200 s. A watch on the disks, in a third audit that was then stopped, showed that it was the empty result, which every job publishes, so that its copies were never 30 s old.
  The promise is only for copies that nobody asks for. The upper bound now leaves out what other jobs publish, and the lower bound still covers all. `unreachable_results` draws from the same set.
- **`restored_in_part` held, and then broke with the same seed.** The second time, its surviving disk had taken a seat. That is [an open bug](bugs/finished-run-is-not-computed-again.md).
- **`bare_majority` shows a wait.** A run stood still while all its checkpoint's holders were away, as the manual says, and went on once they were back empty. Checkpoints do not follow the voters.

## An endless recursion that ran out of heap
In `neighbours` at `6548448e`, one run of `Serving-stack` failed for lack of memory and not of stack, and nodes restarted twice for a full heap. It was alone on the cluster, and kept its 36 results.
Two earlier runs of it in that audit ran out of stack. Each frame of its recursion starts a task, so it takes both without bound.
Compiled frames are smaller, so a warm node goes deep enough for the tasks to fill 446 MiB before its 64 MiB of stack end.
A small program that warms such a recursion up first confirms that. On one node it ran out of a heap of 444 MiB, and with 3 GiB out of stack, both in 0.1.0 and in this build.
So the error was true, and the check asks for more than the promise does. It was left as it is, and the audit was not run again. A replacement should give the recursion a heap that it can't fill.
