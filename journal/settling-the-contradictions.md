# Settling the contradictions

**Problem.** An independent review of 0.3.0 found 41 places where the brief, the manual and [the list of promises](../testing/promises/PROMISES.md) disagreed, and 107 promises that the list lacked.
Those are now [its supplement](../testing/promises/FURTHER.md). They got a file of their own, since the audits give a verdict on each row of the main list, and have no judge for these.

We settled each contradiction by reading both places. Nothing was run for this page.

## The product changed

| the disagreement | what ended it |
| --- | --- |
| An object in S3 was trusted by its size, ETag and time, against D69 and the five causes of a wrong answer. | [It is read again](bugs/s3-same-etag-is-stale.md), unless its version or checksum is known. |
| A run could fail for another's memory, against D124. | [One decision](one-decision-that-a-run-does-not-fit.md). |
| One false `--destroyed` gave two groups, where the manual said a majority. | [It takes a majority](bugs/one-false-destroyed-gives-two-groups.md). |
| A reducer's identity hashes showed the workers, against D117. | [They are counted afresh](bugs/reducer-shows-the-workers.md). |

## The product breaks the promise, and that is an open bug

Faults that stop all saves, a replay that neither saves nor fails, a wrong bit that is saved or reused, restores that the nodes can't notice, and queues that ignore credit contradicted the brief or D34.
Whichever of them is still open is among [the known issues](../docs/known-issues.md). No promise was reworded for them.

## A limit that the list lacked

L24 to L28 are new. They are the wait for a destroyed program, the waits for the archive, the notes and a build, a lost tape, results on a bare majority, and two more restores that the nodes can't notice. L9 gained the server that a recovery can't know of.
The manual had stated each. They remain weaker than the brief.

## A summary said more than its page

Here the page was right, and the summary now agrees with it.

| where | what it had left out |
| --- | --- |
| The changelog of 0.3.0 | A full heap spares the replica only with two processes. Some moves replay. Only a client with a record refuses an older state. A recovery fences only the servers that it knows of. |
| The README | Some edits recompute more than they can reach. The one run of `million` had not finished in its five minutes, so that figure is gone. |
| `ARCHITECTURE.md`, `rented-machines.md` | Some moves replay. A large state's fallback is older than two minutes. Workers have caches. |
| `failures.md` | The engine itself may be faulty. A node that starts on a full disk exits. |
| `operations.md`, `monitoring.md` | A slow node loses its work in seconds, and not in one or two, and a run that fills a heap uses it again. Some commands take no cluster. |
| `reuse.md` | Skipped objects log nothing. |
| `collections.md`, `tables.md` | Results have a limit of chunks. |
| `input.md`, `errors.md`, `runs.md` | Roles don't cover an archive. `status` needs the archive. A key of 0.2.0 may be refused. |
| `--help` | A priority also takes cores and memory. Voters are on different hosts. |

## A row said more than its source

These rows of the list are now **weaker in their words,** though the product and the checker are as they were.

| row | its exception |
| --- | --- |
| D3, D4 | A recovery may renumber a run or start it again, and a dispute fails a finished one. |
| D21 | A copy that may have results of its own joins as a new disk. |
| D28 | Only the latest results' paths are kept. |
| D56 | Workers have caches. |
| D69 | An object in S3 with a known version or checksum is not read again. |
| D95 | An interrupt spares a subprocess that other calls use. |
| D115 | `verify` reports a mismatch as a difference. |

L1, L5, L13, L15 and L18 stated wider limits than their sources, and have been narrowed.
