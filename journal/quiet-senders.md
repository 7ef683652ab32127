# Marks of senders that have many merges

**Problem.** A round costs its senders times the merges that each must mark. With 500 senders and 2,000 merges that is a million marks, and [a lone mark](lone-marks.md) took about 400 ns:
a stub, an outbox, a segment with its hash, a look-up, an inbox, and nine matches in the merge's tree, nearly each a miss of the cache. The target was 20 ns, by sending one word for each receiving shard.

**The floor.** The program still makes a million calls, each through a reference of its own, and a key that falls must throw. So each call reads one stub, which is a cache line that was last used a round ago.
That alone took 20 ns on the machine below. Going lower needs the loop over the references to be compiled away.

## The options
| option | verdict |
| --- | --- |
| One word for each shard, when all of a sender's marks there have risen | Reasoning only. A sender may mark only some, and then wait or be held back, so the rest must leave at a moment that timing decides. They could then not be in a hashed stream. Replays, the audit at the end and `showsEndAlone` would each need a second rule for them. |
| Packing lone marks more tightly, and leaving them in their channels | Reasoning only. It keeps the outbox, the inbox and the tree, which are most of the misses. |
| **A channel for each sender and shard, with one word for each mark** | Chosen. It is an ordinary stream, so hashes, logs, replays and checkpoints needed no change. Its words pack to almost nothing between nodes. |

A mark there may overtake the requests before it, above all ones that were spooled. So the first mark after a request stays in the request's channel, and the next is preceded by that channel's position.
Senders with a request in every round therefore never use the new channel. Nor do senders with under four merges in a shard, which leaves the main job as it was.

A merge keeps such *quiet* senders in an array beside its tree. It watches one that lags, as a SAT solver watches a literal, and is woken only when none does.

## What each step gained
`auction` with 500 bidders, 2,000 markets and 100 rounds, on two nodes that shared four cores of a busy Intel Xeon. Each is one run, under async-profiler, with the reference's bytes and receipt.
Figures are the workers' ns a mark, and include the start and the checkpoints.

| | the machine's load | cold | a second run on the same nodes | bytes between nodes for each mark |
| --- | --- | --- | --- | --- |
| before | 44; 57 to 67 | 507; 589 | 475 | 10.9 |
| the mark channel, and quiet senders out of the tree | 34 to 37 | 237 | 174 | 2.1 |
| the stub writes a mark without its outbox, and a quiet sender has one cache line | 48 | 313 | 256 | 1.6 |

The last row ran beside tests on the same cores, and reading a stub alone took 81 ns in it. So **it does not show what its change gains.** In the second row's profile, the outbox was 44 of the sender's 74 ns.

## Together, on a quiet machine
`ea37ee08` and `a31ef993` took turns on 32 virtual cores of an AMD EPYC without AVX-512, by `idem run` on four nodes. Each figure is the machine's core-seconds for 500 rounds, less those for 100, over 400.
Both builds gave the same receipts, and that of 100 rounds is the reference's.

| | core-seconds a round | seconds for the whole of 500 rounds |
| --- | --- | --- |
| before | 0.40, 0.67, 0.64 | 38, 26, 25 |
| after | 0.105, 0.12, 0.155 | 19, 21, 22 |

That is a fifth of the CPU in the medians. **The target of 0.02 is missed** five times over and more. The wall time fell far less, and we did not find what a round's 20 ms wait for.
In the busy profile, half of the workers' time was the sender's loop, a fifth the receivers' arrays, and a fifth checkpoints.

## Prefetching the references
Half of the workers' time was the program's loop, which waited for each stub in turn. A turn's first mark on a channel now reads all that channel's stubs, if its last turn marked at least half of them (`MarkOutlet`).
These are single runs of 600 rounds, on two nodes that shared four cores of a very busy AMD EPYC, with the reference's bytes.

| | core-seconds |
| --- | --- |
| before | 211 |
| reading the start of each stub | 168 |
| **reading both ends,** since most stubs span two cache lines | 125 |
| and the receiver reads its merges' rows ahead (`04f0d682`) | 126 |

The last took the receivers from 16% of the samples to 12%, and nothing off the whole, so it was removed.

**A quiet machine hardly shows the gain.** At `87cd26e0`, on 32 virtual cores without AVX-512, a round took 0.123, 0.118 and 0.101 core-seconds, with the reference's receipts. The table above has 0.105 to 0.155 for the old code,
on another such machine. The two did not take turns, and the busy cores' load varied between the single runs, so the gain is not proven.

## Tests
`QuietSendersTest` runs random senders under random faults. We planted three bugs: a round that ignores quiet senders, a mark that holds before its position, and a position that forgets spooled words.
At first only the first was caught. The test's burst was in `IntStream.forEach`, which the check rewrites into a loop that can be suspended, so nothing was spooled. With `reduce` all three are.

## What is left
- Each time that the lowest quiet sender has passed what a merge wants, the merge looks at them all once. Thousands of quiet senders whose marks each admit one request would pay that for each request.
- A checkpoint still writes a million outboxes and stubs, since their senders have changed.
- A probe for a stall does not know of a mark that is on its way by such a channel, so it may widen an overdraft needlessly.
