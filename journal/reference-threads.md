# The reference executor's threads and queues

**Problem.** The reference must be short enough to audit, and still run `catloss` `medium` (40,000 objects, 212 million
requests) in a 4 GiB heap, collect children, and know when nothing can move. One design was built; the alternatives
were rejected by reasoning.

- **An idle object has no thread.** A thread that is parked for good keeps its object reachable, so collecting a child
  would need a protocol between the garbage collector and the count of running threads. Instead a virtual thread starts
  when there is something to serve, and stays only through waits inside a method. An idle child whose reference is gone
  is plain garbage. Children's histories are summed, so each keeps its share of the sums current and needs no last word.
- **A stuck or halted object is never unwound.** Interrupting it would run its `finally` blocks, which could publish.
  Its thread stays parked, which also gives the source line for the report.
- **Values are copied by encoding them as the receipt's words, and decoding.** One traversal serves both purposes, so a
  value can't be copied one way and hashed another.
- **Each pair's queue has a soft limit** of 4,096 words, about 250 small requests. At a standstill the smallest full
  queues are doubled (Parks), so a limit never ends a run. The figure was not tuned.

Measured once each, on a 32-core machine that was busy with other work:

| program | heap | seconds |
| --- | --- | --- |
| `catloss` `small` | 4 GiB | 1.6 |
| `catloss` `medium` (the plain loop takes 10) | 4 GiB | 25, with 380 of CPU |
| `fanout`, 50,000 holders and 1,000 forwarders | 1 GiB | 3.6 |
| `tally`, 3 million requests and 128 MiB of state | 512 MiB | 6.4 |
| `tree`, 262,144 objects | 1 GiB | 3.8 |
| `firehose`, 20 million requests and 20 million futures | 64 MiB | 38 |

**Limits.** A full queue grows only when the whole run is at a standstill, so a long computation elsewhere can delay it.
An object's calls to itself, and the number of children at work, are not limited at all.
