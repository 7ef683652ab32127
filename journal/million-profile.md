# Where a million policies' time goes

**Problem.** A request costs 0.8 µs in `million-short`, over twice what it does in `flood`. Something grows with the number of objects, and the
next data path has to be designed with that in hand.

**Method.** `million-short` with seed 1, cut to 12 periods: 1,022,010 objects and 3.04 billion requests, with 100 samples, so the policies use tasks. It ran once,
before any change to the data path since 0.1.0, on four nodes with 4 cores and 10 GiB each, under async-profiler. The machine was an AMD EPYC with AVX-512, and had
about twice as much work as cores. So the shares mean more than the times. The run took 340 s and 2,520 core-seconds, and its bytes were right.

| stage | ns a request | most of it |
| --- | --- | --- |
| **collecting garbage** | **276** | scanning cards (a third), and copying survivors |
| sampling | 104 | 1.9 ns a sample |
| **writing checkpoints** | **70** | `TemporaryFiles.Draft.write`, which is the kernel's copy |
| **taking checkpoints** | **68** | hashing chunks, the queues' image, and looking up each object's class |
| turns | 54 | SHA-256 (a fifth), and the first touch of each object and inbox |
| the network's threads | 41 | |
| the model, without sampling | 38 | |
| stubs, outboxes and loops over runs | 28 | opening a run for each receiver |
| merging | 18 | |
| logs and packing | 18 | |
| the store's thread | 18 | cutting and copying checkpoints |
| values | 16 | |
| the JIT | 16 | |
| arrivals, frames, hashes, tasks, futures, the seat, the start | 42 | each under 10 |

Each node had about 1,600 young collections and 18 to 24 full ones, which paused it for 105 of the 340 s, and once for 2.7 s. Its live data swung between 1.4 and 5.9 GB.
There was one recovery, though nothing had failed. The client took about 6 core-seconds to pack, and 3 s to check and wire.

**What it suggests.** None of this has been tried.

- **The collector is the thing that grows.** A young collection scans the cards of the whole old generation, and a million old objects, inboxes and outboxes each
  get a new buffer, task or future in every period. So queues belong in a few large arrays of primitives that are reused, and not in a small object for each channel.
- **Checkpoints are 156 ns with the store's thread,** more than twice the whole target for a request. Most of what they hold is queued requests and the tasks' data, which could be recomputed.
- **The live data swings by 4.5 GB a node,** so the requests in flight outweigh the objects. How far senders may run ahead decides both of the costs above.
- Runs are short here, since each region sends each policy only a few requests in a period. What is paid once for a run is paid nearly once for a request.

The target of 1,800 core-seconds for the whole of `million-short` is about 180 ns a request. Sampling in vectors and the model leave about 120 of that to the runtime, which now takes 690.
