# Skipping unchanged objects

## The problem

With [remembered tasks](remembered-tasks.md), every object still serves all its requests again. That is a tenth of `night`, and all of a program without tasks, such as a graph of deals.
An edit of one treaty changes two objects in 40,000. [docs/skipping.md](../docs/skipping.md) says what holds now.

## The design

A run that remembers has a *fingerprint* of each wired object, made by whoever wired it, and ends with a *profile* of each. The leader compares a new run's fingerprints with its base's, and gives it
a smaller plan: the same packs and shards, with a role for each object. These options were only reasoned about.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How is an object skipped? | It is not started, and requests to it are dropped in the sender's shard. | Each object follows its tape until its input differs. That needs no guess, but sends all 2 billion requests of `night`, and needs 67 GB of tapes. |
| Who stands in for a skipped sender? | The receiver feeds its own inboxes from its own tape. One tape then serves for feeding, for the hub's check and for the receipt. | A stand-in object for each sender. It needs a tape for each channel, and the words cross the network twice. |
| Where do tapes live? | In the cache of remembered tasks, as sealed pieces whose bounds depend only on their number. Any replay writes the same pieces, and finding, bounding and deleting them needs no new code. | Among the results, as an audit's do. That is five synced copies of a gigabyte each night, with no eviction. |
| Who makes the smaller plan? | The leader, as it admits the run. | The client. A node would have to repeat that for a submitter, and both would need the base's records. |
| What if a guess fails, or a tape is lost? | One entry in the ledger puts the whole plan back. So does any other failure or trouble, so a smaller plan never decides that a run has failed. | Waking single objects. It saves little, since a failed guess shows early. |
| What does a smaller run record? | Nothing. Its descendants are compared with the latest whole run. | Splicing two runs' profiles, and writing the group's gigabyte again for each what-if. |
| An inserted object shifts the later ids, and histories hash those. | Objects are matched by name. One whose senders' ids have moved has its history folded again from its tape. | Naming senders by a hash in the receipt. That changes every receipt in every stored manifest. |

The design that this started from taped only publishers and named objects, and refused a shift of ids. Here any object may have a tape, and the guess about one hub is the only guess.

## Hazards, and their tests

All are in `SkippingTest`, unless another is named. Its simulation compares each result as it is saved, so a wrong result that a restart would hide still fails.

| hazard | rule |
| --- | --- |
| Code, constants or input differ, or a state that no history shows. | A fingerprint covers them. An object's code takes in every record and enum, since it may be sent one whose methods only it calls. |
| The build differs. | A base must have the run's build, and a piece's key has it. |
| Requests get other numbers. | A tape feeds only an object with the same list of requests. |
| Ids shift. | An object that has looked at one has changed. `Sender.id` and `new Sender` are found in the code, and hashes, texts and a sent `Sender` as they happen. A task can see an id only through a `Sender` in its argument, which marks its caller. |
| A skipped sender had not closed. | It ends with its last mark. The first design closed every stand-in, which would have served requests that a run from scratch leaves waiting. |
| A tape lacks unserved requests, or the edited object leaves some unserved. | A base must have ended without trouble, and trouble in a smaller plan puts the whole one back. |
| The outcome has only sums for children and for what threw. | Such a run is no base. |
| A guess justifies itself, or hides a deadlock. | The hub is fed one request at a time, in the tape's order, and can't be merged. No tape stands in for what follows from the guess anywhere else, and nothing that follows from it is republished. |
| Equal words mean something else. | A hub's reply may name no file or `Sender`, and a probed sender must have the same files and have sent no `Sender`. |
| Bytes rot. | Seals. |
| A processor erred in the base, and spot checks never see a skipped object. | Clean objects that run must have the base's history, and one in 256 runs for that. A difference disputes the base. |
| The base is deleted or disputed while the leader plans. | The ledger puts the whole plan back as it admits the run (`BasesTest`). |
| Logs vanish. | The summary names the run that has them. |
| Twins, audits, `verify`, other submitters, deletion | As for remembered tasks: the same grant, and the same folder. |

## What went wrong

- **A result came before its request on the tape.** Flat requests are served in a generated loop and were taped after it, as an audit's are. A history folded again from that was wrong. The first test of an inserted object found it.
- **Spot checks looked at ids.** Their digest of a state asks each reference for its hash, so about 180 random objects of the graph of deals counted as changed after an insertion, and 4,461 ran.
  My first fix hashed a stub's receiver instead. A replay's references are not stubs, so every run then failed its first spot check. The digest now runs outside the object's activity.
- **Shares by the objects upstream dropped the tapes that mattered.** Each unit of `deals` gets 70 MB, which is 93% zeros, and ran ahead of the work that would have paid for it. Leaving out the zeros (2.8 GB to 271 MB),
  and letting a tape exceed its share while others leave room, took the objects that run after three edits from 202, 932 and 287 to 70, 68 and 32. The two were not measured apart.
- **I guessed that a byte of tape costs a nanosecond.** It costs about five on a busy core, with its copies, their collection and the tails in checkpoints. So `--remember` costs `deals` 22%, and a run that only has `--reuse` records no objects, or an edit that spoils everything would cost that too.
- **Marks came to share a channel** while this was written. Those for a skipped object had no merge to go to, and a quiet sender's last mark is not in its inbox.

## Probes

An inserted deal changes its zones, which hold references to it, and so reached a median of 789 deals where a change of terms reaches 28 (counted on the graph). The zones send the others what they did, but only running them shows that.

Guessing it, and checking on the way, would have let unproven values reach publishers, so every result would have had to be withheld. Comparing histories needs no tape, but their hash is not made to resist differences that cancel.
A probe is instead an exact run of the senders alone, compared word for word. It costs a second start. With the receivers' tapes, 63 objects ran after one insertion, and without most of them 997.

At first a probe had to save a second, unless the whole run took less than that. So a run of two seconds got none, where a shorter and a longer one did. We take that to be why an insertion into `deals-small` once skipped only 66 objects on an overloaded machine. A fifth of the run is now enough too.

## Measurements

One node on four cores, beside a load of 60 to 150 from other work, so times are pessimistic and core-seconds vary by a fifth. Old and new were not alternated on a quiet machine. Receipts were compared
with runs from scratch only on `small`, `medium`, `deals-small` and two insertions into `deals`.

| program | step | core-seconds | objects that ran |
| --- | --- | --- | --- |
| `evening` | `--remember` | 1,535 | 40,000 |
| | typical treaty, five times | 3.4 to 5.5 | 136 |
| | busiest treaty, twice | 8.6, 8.7 | 2,123 |
| `night`, 50 samples | `--remember` | 359 | 40,000 |
| | typical treaty, three times | 15.0 to 18.3 (10.2 to 10.7 s) | 136 |
| `deals` | from scratch, warm | 56, 60 | 7,142 |
| | `--remember`, warm; cold | 73; 96 | |
| | five changes of terms | 1.8, 6.1, 7.1, 7.4, 8.1 | 40 to 74 |
| | five insertions, with all tapes | 8.7, 10.8, 13.4, 13.4, 16.1 | 33 to 78 |
| | five removals, likewise | 8.1, 9.9, 11.0, 12.9, 13.0 | 30 to 76 |
| | an insertion and a removal, after the warm base | 31, 29 | 997, 947 |

The goals for a treaty's share, 2% and 6%, hold. Its 5 s was not shown for the whole of `night`: the group alone reads and serves 935 MB on one thread, and each node first indexes its remembered tasks.

**The goals for a deal, 5% and 2 s, are missed:** 12% for a change, and about 22% for an insertion. One cover with 1,068 subjects is dirty after 88% of changes (counted), and takes 3 s, which is 5% by itself.
An insertion also folds 4.4 GB of histories again, which is about 5 core-seconds: a third is the fold, a third SHA-256, and the rest unpacking. Only a receipt that names senders otherwise than by their place would remove that.
The warm base had less work to pay for tapes with, and gave up two fifths of the inward deals' bytes, which a probe needs.

Fifteen mistakes were planted, in two batches. Ten failed a test. One was covered by a second check, and the other four showed weak tests, which were rewritten and then failed too.
The fuzzer of edits skips objects in half of its lines.

## What is left

- A digest of each channel would let a probe do without its receivers' tapes, and save a third of the bytes of `deals`.
- A graph that passes futures, or pulls by calls, skips little: whoever fills a future runs. A tape of replies could answer the wiring's futures.
- A base with children, or in which anything threw, is of no use, since outcomes have only sums for those.
- A change that leaves an object's requests as they were still spreads. A probe could find that too, but would mostly fail.
- Fingerprints are made after the plan and not beside it, and a skipped object's first state is still fetched and read.
- A smaller plan keeps the whole plan's shards, so its few objects may share one.
- The engine's simulator starts each plan of a run afresh, and that of whole nodes has no cache. So only tests on real nodes go from one plan to the next with saved results.
