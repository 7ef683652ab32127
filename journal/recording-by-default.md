# Recording every run's objects

## The problem

[Skipping objects](skipping-objects.md) worked only if the base had `--remember`. Nobody knows on Monday night that a what-if will be asked on Tuesday, so the record has to be the default.
At `34a3c6416`, on one node of four cores with AVX-512, it cost `deals` 41% (34.4 core-seconds against 48.6), and a submission of `night` 0.8 s. An insertion then took 80% of a run, since the base had given up the tapes that a probe needs.

Remembering was not why `night` was slower than the release on [64 machines](night-on-a-small-fleet.md): both of those builds remembered only when asked to.

## What each change gained

These are single runs on those four cores, beside other work. Shares of a run are from profiles, since equal runs differed by a fifth.

| change | alone |
| --- | --- |
| Zeros are left out of each long request as it is taped, in stretches that a vectorized comparison finds. Before, every piece was copied and scanned twice, word by word. | Packing fell from 328 samples to 161, of about 5,600 in a run. |
| Receivers of a sender with many keep SHA-256s of their requests, and get next to no tape. Equal requests are compared with a recent one, and not hashed. | The 5,600 inward deals store 31 MB where they took 650, and an insertion costs 11 core-seconds where it cost 28. |
| A tape asks for its memory before it has a whole piece. | Counted only: 200,000 objects could hold 800 MB of tails that no budget saw. |
| Objects in cycles, and the collections' workers, have no share. | Reasoned only: an edit that reaches one reaches all, so such tapes would only slow stencils and shuffles. |
| A small graph earns a byte of tape with 128 ns, and a large one with 10. | Reasoned only. At 16 ns a quarter of the excess covers of `deals` lost their tapes, while a pipeline of ten objects could have paid a fifth. The curve between is a guess. |
| A smaller plan's objects move to idle shards, which read the first images that hold them. With it, a feeder marks only when the key has moved on. | A change of terms took 3.2 to 3.7 s where it took 4.8 to 6.0. The cut had put the aggregate covers together. |
| A long tape has up to 4 MB of fetches under way. | The group had waited for its tape for 2.7 s of a treaty's 6.7. The gain was not timed alone. |
| A node indexes only the remembered tasks of objects that run. | Not timed. `night` has 15.6 million, and a treaty needs 26,000. |
| Fingerprints are made and encoded beside the cut. | Not timed alone. Four busy cores hide little of their 1.6 core-seconds. |

Taping is now 14% of the samples of `deals`, which stores 1.9 GB. That is 3 ns a byte, or 8 where the kernel has to find new pages for its cache. It is 2.8% of `night` with 50 samples, and so about 0.2% of `night`.

## The hub of a large cluster

The first default budgeted only by the whole run's work, and gave the group its 970 MB. That is 3 core-seconds, which 32 cores don't notice. But on 499 machines the group's one core is the run's ceiling, and they would have been a third of it.
So one tape is also held to what each core of its node has worked. Sealing on another thread would not help a machine with one core. The price is that a treaty's edit on such a fleet reuses only tasks.

## Rejected

All of these were only reasoned about.

| option | why not |
| --- | --- |
| Storing equal requests once, by their hashes | It would leave a third of the bytes of `deals` on one node, but nearly all on eight, and each entry would need a fetch of its own. |
| A CRC for a seal | SHA-256 is a quarter of taping, but it is all that stands between a disk and a wrong answer. |
| Recording generously only once a run has been reused | Plain runs would pay 3%, but the first what-if would cost a whole run. |
| A receipt that names a sender by its rank | An insertion would then cost what a change does, and half of the tapes could go. But no released manifest would verify. |

## Why a deal misses 5%

A change of one deal's terms reaches about twenty objects, most of them aggregate covers, and those receive an eighth of the run's bytes. In a profile of one such edit, their own code was 2.9% of a run without tapes, and their histories 0.7%.
Reading, checking and feeding their tapes was 3%, and the rest of the engine, the leader, the collector and the compiler 6%. So 5% would leave the runtime a sixth of what it takes.
The example could be made to pass with more sites for each deal, or fewer subjects for each cover. It was left as it was.

An insertion also folds the histories of the units and the outward deals again, which reads every tape. That costs about what writing them did.

## The table

[The manual](../docs/reuse.md#what-it-saves) has the rows. Those of `night` are from `bdf5c93ca`, with fewer samples so that a machine without AVX-512 took minutes. That makes each share several times larger than the real job's, and leaves the objects' work alone.
The policy's 1,368 core-seconds would be about 8% of the real `night` there. Only `deals` had its receipts compared with runs from scratch in these timings.

Twenty variants of `surge_scale` took 4.2 runs with AVX-512, against a target of four, beside a build on the same cores. A fifth of each variant went on sampling, probably in tasks that are too brief to be remembered, and a sixth on keys and lookups.
A lower threshold would gain some of that, and cost every run more.

## The fuzzer

Its models never had a long request, and 700 reuses had one probe that succeeded. They now send sparse and dense arrays, some of which show the number of receivers in one word, and a third are plain graphs.
From the seeds 41000, 42000 and 43000 it compared 10,200 reuses with the reference, and none differed. The first 9,800 skipped 16,179 objects, and ran 491 probes, of which 239 found a difference.

All twenty plants were caught. The seven new ones took these numbers of reuses: an object's code 2, its state 4, the wiring's requests 127, its files 18, its senders 46, the ids that it sees 41, and a probe's digests 715.

| hazard | test |
| --- | --- |
| Code, constants, input or the build differ | `ReuseKeysTest`, `SkippingTest`; for S3, `BucketInputTest` |
| Bytes rot | `noChangedByteOfASegment…`, `noChangedByteOfATape…` |
| A processor erred in the base | `BasesTest.aDisputeReaches…` |
| Spot checks miss hits | `aWrongReplyOfTheBase…`, `aWrongHistoryOfTheBase…` |
| A twin shares an error | `BasesTest.aBaseThatCannotBeUsed…` |
| `verify` trusts remembered work | `JavaClientTest.aRunReusesTheTasks…` |
| Logs vanish | `aTaskThatLogsOrThrows…`, `SkippedObjectsTest` |
| Tapes lack unserved requests | `someRunsAreNoBase`, `requestsThatAreNoLongerServed…` |
| Children have one sum | `someRunsAreNoBase` |
| Another submitter's work | `BasesTest.aBaseThatCannotBeUsed…`, `aClientCannotNameSourcesItself` |
| Data outlives a deletion | `JavaClientTest.aRunReusesTheTasks…`, `CacheFolderTest` |

## What is left

- The command's JVM, its check and its wiring take 1.5 s before an edit of `deals` is sent, and the cut, the fingerprints and the leader's comparison 0.7 s more.
- `treaties` is spoilt by the size of its tasks, and not by its broadcast. With 500 groups, encoding that was 0.6% of a run, the keys 0.7%, checkpoints 2.3%, and simulating again 9%.
