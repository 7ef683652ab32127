# Numbered fields, and importing older folders

## The problem
Stored records were written by position, and kinds were numbered in the order of their names. Adding a field made old bytes undecodable, and
renaming `Suspect` made it decode as another entry. Three workarounds had grown: a second try at decoding an outcome, positions of -1 and -2 in
the index, and a prefix inside an error's text. Format 1 had also changed four times under one number
([the bug](bugs/format-1-takeover-stops-the-cluster.md)).

## The encoding
| option | verdict |
| --- | --- |
| A tag and a wire type before each field, as in Protocol Buffers | Reasoned, not built. It can skip unknown fields, but a build that skips a later one's field and then writes a snapshot has lost it. It costs a byte more for each number and each record. |
| One varint for each record, with a bit for each field that is present | Chosen. It replaces the byte that said whether a reference was null, and leaves zeros out. An unknown field is refused. |

Messages stay positional, in the same codec, since only equal builds meet. Those that carry stored records change with them.

| encoded and decoded | bytes before | after | time before | after |
| --- | --- | --- | --- | --- |
| a small message without tags | 9 | 9 | 92 to 155 ns | 109 to 226 ns |
| a blob's reference | 77 | 76 | 130 to 197 ns | 140 to 164 ns |
| a commit of 600 shards | 53,328 | 52,726 | 205 to 300 µs | 237 to 356 µs |
| 600 nodes' records | 46,637 | 43,632 | 252 to 291 µs | 304 to 333 µs |

These are four alternating JVMs for each build, each giving its best of 15 rounds, on a machine with a load of 100 on 32 cores. So tagged records cost
about a fifth more to code, or 0.1 µs for each shard in a commit. Batches of requests don't use this codec.

Plans, packs and checkpoints have no tags. They name the engine's classes, but only the build that began a run reads them. A search of the cluster's
code for ordinals and class names found them only in frames and greetings. The lease's layout is written by hand, and has neither.

## The import
Voters' logs differ in length, their snapshots are at different indexes, nobody knows how much of a log was committed, and any node may come late.

| option (only the last was built) | verdict |
| --- | --- |
| Turn each disk into a list of runs, and recover the cluster from those | It needs somebody to decide that enough disks have answered. It loses traces and skips a thousand run numbers. |
| Replace each log by a snapshot of its end | It takes uncommitted entries for committed, so two voters can disagree for good. |
| Replace each log by one entry, whose term orders the old logs' ends | A ledger does not fit in one entry, and half of several entries could win an election. |
| Translate each entry to today's kind | A voter that replays uses today's rules, and one with a snapshot has the old build's. They part as soon as a rule changes, as the rule for saving did on the same day. |
| Replay by a frozen copy of the old rules, and log each entry's effect at the same term and index | Chosen. Each new entry is a function of the old log up to there, so logs that matched still match, and Raft does the rest. |

Only entries about runs are treated so. Those about the roster are translated one for one, so a change to the roster's rules must freeze those too.
`ImporterTest` would notice: it deletes the snapshots of a real old voter, replays its whole log, and compares the two ledgers. That found one
wrong guess already. Early builds did not note a recovery in the lineage, and today's rule did so when it replayed their entry. Hence `Entry.EndRecovery.unmarked`.

The importer goes from bytes to bytes, by text files that describe both ends. Building today's records from the old ones was the first plan, but every
added field would then have changed the importer.

**Blobs are converted as they are read.** An outcome's hash is in the logs of voters that have no copy of it, so no node can rename it alone.
The notes of growth lie outside the data folder, and are treated alike. Old bytes of these begin with 1, and tagged records never do.

**Damage is kept as damage.** A log that was cut at its first bad entry would look sound, and an index without its bad record would let the disk
delete results that it can no longer name. So the importer ends each with bytes that fail the same checks.

**Dropped:** the checkpoints and initial state of a running run, which no other build may use; log entries before the latest snapshot; and `histories`.

## What was checked
- A JVM that imported a folder was killed before each of its `rename`, `fsync`, `unlink`, `rmdir` and `mkdir` calls in turn, with strace: 77 times for format 0,
  and 114 for format 3. Each time the next start gave the same files as an import that was not cut off. No power cut was simulated.
- Besides the four frozen clusters in the tests, the same tests passed once on clusters of the three other layouts of format 1 (c061262e, 637fe9ac and 91c95213), and on
  clusters of formats 0 and 3 with about 3,500 entries.
- Eight node processes of format 0, and of format 3, were killed and started with this build, one of them late. The results were the same, `verify` confirmed the old manifest,
  and within 25 s of the last node's joining each result had gone from one or two of the five voters to four.
- In another such cluster of format 3, the logs spanned three terms, a deposed leader had a shorter one, and one log had a damaged byte. It served the same results.
- Stranded and disputed results are tested only as single records (`RareRecordsTest`). No test has shown Raft overwriting an uncommitted entry of an imported log.
