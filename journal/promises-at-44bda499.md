# The promises at `12a9e77c` and `44bda499`

Two testers who wrote none of the runtime made one check each. [The manual](../docs/promises.md#verdicts) has the counts and the verdicts.

## At `12a9e77c`
16 of 23 audits passed.

- Four flagged D6 on overloaded cores, since a run did not end within 90 s of a cut. Each of those runs went on saving. The checker now says that it can't tell. They were not repeated on free cores, so a slowdown is not ruled out.
- `quick_restarts` met `old-disk-loses-its-lease`, and `roomy_neighbours` saw two runs at one place of the queue.
- In `new_and_wiped`, a fetch said that results had no intact copy, five seconds after all nodes had restarted. The next one got them.

## At `44bda499`
Those last three audits passed. A script lost lines of a finished run's log through restarts.
The commit lacks the later fixes to logs, identities, slow votes, the growth of a group, the memo and downloads, which no audit has met.

## Leads
- **A fetch across two restarts** said that 12 results had no intact copy, in `dealt_outages` with seed 1 at `6f40b962`. Another client got them at the same time. It was a listing, from before the fix of those, and has [a page](bugs/fetch-across-restarts-calls-results-gone.md).
- **A sixth copy** of a program and its input was still there after 200 s, in `trimmed` with seed 1 at the same commit. The check now bounds only results, which is what the manual promises.
- **An erring node went unnoticed** in one of `SpotCheckTest`'s three seeds at `1eb7dc63`. A few commits later all of ten seeds found it, the slowest after 783 of 1,000 results. No code of the checks had changed, so the test probably depends on its schedule.
