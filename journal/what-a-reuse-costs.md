# What a reuse costs

## The problem

[The table of what-ifs](../docs/reuse.md#what-it-saves) missed in five rows, and had never been taken on the whole of `night`. So each kind of edit was profiled first, and the table was then taken on 32 cores.
The question for the one large machine was whether the shares, a treaty's 5 s and the 3% for recording hold at full size.

## Where the core-seconds went

These are CPU profiles of the nodes on four cores with AVX-512, beside other work, before any change.

| edit | all | the program | the engine's serving and feeding | keys, seals and reading | collector and compiler | network, store and control |
| --- | --- | --- | --- | --- | --- | --- |
| One deal, three nodes | 8.7 | 1.5 | 1.6 | 0.8 | 1.6 | 3.2 |
| A variant of `evening`, one node | 49 | 29.5 with the next | | 9.4 | 5.0 | 5.5 |
| 1% of the contracts, 500 groups, one node | 14.8 | 4.4 | 3.1 | 0.5 | 2.9 | 3.9 |

## What each change gained

Each gain is that of its own frames in such a profile, since whole runs differ by more.

| change | alone |
| --- | --- |
| A seal is the whole key and a CRC of 64 bits. It was a SHA-256 of both. | Checking a variant's replies fell from 1.25 core-seconds to 0.42, and sealing `evening` from 1.28 to 0.70. A deal's edit had spent 0.35 on SHA-256. |
| A shard stores a turn's replies side by side, and neighbours are read at once. | A variant's reading fell from 2.6 to 0.9. |
| A segment is written with one call, and not 8 KiB at a time. | From 2.3 to 2.0 in `evening`, which is within the noise. |
| A key's parts are gathered, and hashed at once. | Nothing that could be seen. |
| A tape's piece goes straight into its reader's window. | One copy fewer; not timed. |
| A large value's words grow straight to the size of the last. | Encoding an edit's arguments in `treaties` fell from 0.50 to 0.22, and the collector from 2.1 to 1.3. |
| A smaller plan that is given up no longer has the program's classes loaded again. | Not timed. |

A CRC had been [rejected](recording-by-default.md#rejected), as all that stands between a disk and a wrong answer. But the SHA-256 had no secret in it, so it only ever stopped accidents, and the two CRCs miss one of those in 2^64.

Reuse's own code went from 19% of a variant to 14%. On 32 cores, `7573dcc9f` and `3cc086a46` ran `deals` alternately. A change took 13.6, 13.2 and 10.3 core-seconds before, and 11.9, 12.3 and 11.4 after, which shows no gain.
An insertion took 24.0, 22.9 and 18.3, and then 18.9, 21.1 and 18.5.

## The full disk

**The first full `night` reused next to nothing.** Three nodes shared a disk with 24 GB free. As the others grew, a node's limit fell below what it had, and it deleted the running base's whole folder.
The group's tape had a hole, the edit started again with all its objects, and it found 16% of its tasks. No smaller run had filled a disk.

A run in use now loses single files, its tapes have files of their own, and those push out its replies. Only `CacheFolderTest` has tried that: the second `night` had eight nodes and 32 GB, so that all should fit.
The user is still not told, except by the node's log, and a base does not know that its tape is short.

## Other hard cases

One node on four cores ran a tree of 190,000 objects with uneven branches, which takes 37 to 39 core-seconds from scratch. The insertion and the loss had the receipts of runs from scratch.

| case | core-seconds | seconds |
| --- | --- | --- |
| A chain of three edits, each reusing the last | 5.3, 4.1, 3.9 | 5.2 to 5.6 |
| Then an object inserted before all the others | 4.6 | 5.2 |
| Half of the cache's files deleted | 42 | 18 |
| The next edit, reusing that run | 3.5 | 4.6 |

A fifth of such an edit is the leader's comparison. An edit of the first event cost 64% of `medium` with 1,000 samples, where one of a policy cost 84%: all its objects run, and its tasks are probably too brief to be remembered.

## What stands in the way

- **A deal's 5%.** With three nodes of ten threads each on four cores, an edit took 12 core-seconds. The workers had 3.6, of which the program's own code was 1.6. The network had 2.1, and the compiler 1.3.
  Control, Raft, membership and the probes of speed had 2.2, mostly on timers. So the workers alone take 3% of a run, and no one cost is left to remove. Running an object where its tape is might save a tenth.
- **A deal's 2 s.** One cover with a thousand subjects takes 1.1 s on one thread, and a warm client 0.5 s to wire and send. That made 1.6 s on four cores, with no other run.
- **Its tail is unexplained.** Beside a full run, two edits of twenty took 6.4 and 13.6 s. I guessed that a busy link had dropped an answer, for which nothing asked again. It now does, but the same seed then had 10.7 and 12.9 s.
  Both skipped their objects. One had a critical path of 0.7 s, and so waited ten seconds elsewhere, perhaps in the queue. The other's objects ran for 6.6 s. `bench/reuse/run` now prints that much of a slow edit.
- **The collections' 15%.** A task has five or six groups, so 3% of the groups spoil 16% of the work. With a third of those edits the share is still 24%, so about 20% is paid whatever the edit:
  the table is read and shuffled again, and each task's 16 MB of argument and 16 MB of reply are copied and checkpointed. Smaller tasks would add to that. It needs arguments by reference, and sparse replies.

## The fuzzer

Its plain graphs now have their code and files edited too. At `5a5f5cfce`, from the seeds 51000, 52000 and 53000, it compared 11,860 reuses with the reference. They skipped 18,386 objects and ran 379 probes, and 574 had lost all their caches.
After the last change, to the tapes' files and the repeated questions, it compared 18,460 more, from the seeds 60000 to 63000. None differed.
All 21 plants were caught both times, the slowest after 483 reuses. No plant leaves the key out of a seal, since only two keys with the same first 64 bits would show that; `ReplyIndexTest` does.
