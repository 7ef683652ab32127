# Remembered tasks

## The problem

A what-if of the main job cost a whole run, though an edit of one policy changes 400 of `night`'s 15.6 million tasks. A task is a pure function, and the check proves it, so its
reply can be reused if its key covers all that it depends on. [docs/reuse.md](../docs/reuse.md) says what holds now.

A prototype on one node, with a local folder, took a quarter of `evening` from 100 core-seconds to 11. It had no build in its key, skipped tasks that read files, and ignored logs.

## Where replies live

All three options were only reasoned about, and the last was built.

| option | for | against |
| --- | --- | --- |
| Segments as blobs with one copy, which each new shard streams | Lookups are local and synchronous | The ledger must list the segments. A shard must wait for them or miss. Copies of 13 GB need their own deletion. |
| A hash table over the nodes, by key | A renamed caller still hits | Every night would send all its replies over the network, and a change of members would lose a share |
| **Replies stay where they were computed, and shards ask for them** | Recording is a local append. Nothing is copied, listed or committed. The simulator runs all of it. | A round trip for each batch, and each host first asks every node for its catalogue |

The catalogue lists callers by a hash of their names, and not shards, so another cut or another cluster size still hits. A holder looks up by content, so an inserted policy that shifts the others' names
misses only where that crosses a node's edge.

A new task is held until its answer comes. Racing the lookup against the computation, as loans do, would need no timer, but idle cores would then compute what is about to arrive.

One SHA-256 over the key and the reply, the *seal*, replaces a stored key and a checksum. The asking shard verifies it. So an index holds only 8 bytes of a key, and neither it nor a segment's head has to be trusted.

## What the key had to gain over the prototype's

Each of these has an edit in `ReuseKeysTest`, or is a reason for one.

- **The argument's classes come from its words.** The prototype guessed them from a cast. A `List<Object>`, a sorted map's comparator and the collections' functions all bring classes that no cast names. `ValueContents` walks the
  words without running the program's code, and finds the files too. An unknown tag makes a task unrememberable, so a new kind of value is safe by default.
- **A class without an initializer can reorder the initializers.** They run by name, supertypes first. So `Alpha extends Zulu` runs `Zulu`'s before `Meddler`'s, though no task names `Alpha`.
- **So can a method that nobody calls.** An independent review got a stale answer on real nodes by adding a default method to an interface with an initializer. The JVM then initializes that interface before its implementors.
  I had assumed that only the code that runs, and the hierarchy, could matter. A search for other effects of a method's mere presence found one: `KeyOrder` looks at the names of a map's or set's public methods, even static ones.
  A class's hash now covers both.
- **The collections call a record's constructor by reflection.** That arrived while this was being written, and would have given a stale answer. Any record that is named now brings its constructors.
- **Methods and fields count one by one.** Hashing whole classes would have made an edit of a record's `describe`, or of a constant beside a task's lambda, spoil everything.

## Spot checks

A hit can't be replayed as it is, since nobody kept what it read. So one hit in 256 is computed as usual and compared, and the usual samples then reach it. That costs 0.4% of a run from scratch.

A dispute needs no chain. Hits are not recorded again, and a task whose argument came from a wrong reply is still right for that argument. So only a run's own sources matter.

## Brief tasks

A pause can make one task of 50 ns look slow, and so put its function in a catalogue. Millions of its kind would then be held and asked for. So a host stops asking for a function once its misses,
at 30 µs each, have cost as much as all the known replies did.

## Measurements

`bench/reuse evening 8 plain` and `bench/reuse evening 8 remember edit` ran alternately at 22a77db16, with `SEED=4711`, each on a cold cluster of eight nodes. The machine had 32 cores of an AMD EPYC with SHA
instructions and **without AVX-512**. `evening` is a tenth of `night`, which would have taken ten minutes a run there. These are the nodes' core-seconds, and the seconds to the last result.

| round | from scratch | remembering | one policy edited, reusing | share of that round's run from scratch |
| --- | --- | --- | --- | --- |
| 1 | 1,908 (66.7 s) | 1,722 (58.5 s) | 110 (6.2 s) | 5.8% |
| 2 | 1,615 (54.7 s) | 1,565 (52.7 s) | 97 (5.3 s) | 6.0% |
| 3 | 1,530 (51.1 s) | 1,677 (56.2 s) | 110 (6.0 s) | 7.2% |

The edit ran on nodes that the base had warmed, and the others on cold ones. It reused over 99.5% of 1.56 million tasks, and nearly all the rest were spot checks. The replies took 1,244 MB.
The edit's receipt was the same each time, but was compared with a run from scratch only on `small`.

With AVX-512 a run from scratch takes about a quarter as long, and the objects' work does not shrink. So the share may be near or over the goal of 20% there. That was not measured.

**Remembering stays a switch.** Its median cost 3.8% more, but equal runs differed by 25%, so this shows nothing either way. A profile of one node on a crowded Xeon with AVX-512 had 1.7% of its Java samples in recording,
a third of them in SHA-256. That leaves out the kernel's writing, and `night` writes 12 GB. To decide, alternate `plain` and `remember` on one warm cluster on a quiet machine with AVX-512.

Eleven mistakes were planted one at a time, and the tests caught each: a key without each of its four parts, without the argument's classes, the initializers, their order, records' constructors or `toString` and `hashCode`; an unchecked seal; and a remembered task that logs.
With `-Didem.reuses=1000`, `ReuseTest` ran 3,900 schedules under faults, of which 2,600 reused, about half of them from damaged disks. All gave the reference's bytes and receipts.

## What is left

[What-ifs](what-ifs.md) has since dealt with the first point and part of the second, and made remembering the default.

- `status` does not say why a task missed. Each node keeps a `.code` file for each function, with the build and the hash of each method and class, and the ledger has each run's files and settings. Nothing compares them yet.
- Only the engine's simulator runs the cache. That of whole nodes gives its hosts none, and the random programs of `scripts/fuzz-programs` are not edited and reused.
- A file counts as a whole, so an edit of one row spoils all its splits. The collections' tasks take splits.
- The survey is quadratic: 360,000 small packets on 600 nodes, once for each run that reuses. It has run on no more than eight nodes.
- Each run that reuses builds its own index of the base, though a sweep's variants could share one.
- A drain does not move replies, and workers that come and go take theirs with them.
- Unchanged objects are not skipped.
