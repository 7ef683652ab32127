# A million objects at the start

**Problem.** `million` had its first result after 14 s, against a target of 7. An idle object took 2 KB of heap, against 600 bytes. A local cluster never warmed up.

## The client's link
A client sent five copies of 503 MB of input, and of 78 MB of packs. At the 300 MB/s that those machines carry, that is 9.7 s. With 0.8 s for the check and 3.2 s from acceptance to the first result, it explains the 14 s.
The floor, with one copy, is 1.9 s, which is less than the wiring takes.

[Having the disks pass the copies on](before-and-after-a-run.md#on-separate-machines) had lost, when the wiring still took 6 to 9 s and hid the upload. It is back, for inputs of 64 MiB or more and disks that are not on loopback.
Packs still go directly. Passing those on too (`087ff257`) took the client from 781 MB to 634, but the machine was too busy to show a gain in time, and nothing hides their second hop.

We put the client in a network namespace behind a link of 75 MB/s, with TLS. It and five nodes shared four cores, so the link is scaled down with them. Each is one `submit --detach`, cut for 512 cores.

| | wired | input stored | accepted | the client sent |
| --- | --- | --- | --- | --- |
| before | 8.9 s | 34.0 s | 35.3 s | 2,367 MB |
| passed on, and with the changes below | 11.6 s | by then | 18.1 s | 781 MB |

**It has not been timed on separate machines.** There we expect acceptance after 5.5 s, and the first result after about 9, which would still miss.

`night`'s input is 45 MB, and its client is accepted after 2 to 4 s on healthy machines. In the run that waited 25 s, one very slow machine took 18 s, and acceptance and placement 11. We did not profile its client again.

## The client's cores
These are core-seconds in one profile of `million`'s client, on a busy Intel Xeon.

| step | | what was done |
| --- | --- | --- |
| the check | 0.4 | |
| the wiring, of which copying states is 1.1 | 2.3 | It gave every object an identity hash, to ask whether it was a constant: 0.2. |
| the events' validation, on another core | 3.0 | |
| judging the graph | 0.6 | A node like the last is not judged again: 0.1. |
| choosing the shards' size | 0.65 | The likely partition is cut meanwhile: 0.6. |
| the partition | 0.6 | |
| the images, on all cores; deflating them | 2.9; 2.6 | |
| the plan, nearly all deflating the names | 0.35 | It is deflated on all cores, as one stream: 0.3. |

The gains in the last column are the profile's figures for what left the serial path. They were not timed alone, and **together they did not show:** on 32 quiet cores,
`million-short` was accepted after 6.9, 6.8 and 6.6 s, against 12.7, 7.2 and 6.9. Its first result came after 18 to 20 s on those cold nodes.

## An idle object
This is a histogram of three nodes with a million objects, each of which one driver had called once. So each has two channels, for its requests and its replies.

| bytes for each object | before | after |
| --- | --- | --- |
| two outboxes | 416 | 448, with [the marks' fields](quiet-senders.md) |
| two inboxes | 336 | 352 |
| the object's record, its array of inboxes and its tracker | 232 | 208 |
| tables, their entries and their keys | about 270 | about 130 |
| names | about 100 | 0 |
| the stub and the program's own object | 88 | 88 |
| **all of those** | **1,440** | **1,230** |

Arrays of bytes took another 590 MB in both runs. We did not divide those among logs' spare pages, standbys' copies and the bytes of idle groups.
The first result came after 14 s before and 19 s after, on four shared cores. The machine was twice as busy in the second run, in which the driver's shard also moved. A third of the nodes' time was compiling.

The target of 600 is **missed.** Each end of a channel has about ten numbers that are all in use, so no trimming of fields gets there. Idle groups would have to exist only as the bytes that checkpoints already keep of them, and be read back on first use.

## Warming up
`idem cluster up` and `add` now warm up nodes that have 1 GiB of heap and cores of their own. Smaller ones are mostly tests, and would only take each other's cores. `idem run` submits at once, so it does not.
`bench/run --warm-up 40` waits for that, so cold and warm can be reported apart.

`flood` on four nodes and 32 quiet cores without AVX-512, in turn, with the right bytes:

| | seconds | core-seconds | first result, from the client's launch |
| --- | --- | --- | --- |
| `ea37ee08` | 30.0, 20.7, 21.1 | 580, 489, 493 | 4.6, 4.0, 4.5 |
| `a31ef993`, cold | 21.9, 21.2, 22.3 | 500, 490, 511 | 4.7, 4.3, 4.7 |
| the same with `--warm-up 12`, which took 16 to 17 s | 21.7, 20.2, 21.1 | 485, 461, 483 | 3.5, 3.3, 3.4 |

So that warm-up gains 1.2 s of the first result and 24 core-seconds, where a profile had put cold code at 60. We did not time the default of 40 s. Cold, the new build is no quicker than the old, and perhaps 2% dearer.

A node keeps the classes of four programs, where it kept one, so users who take turns don't discard each other's compiled code. A program with over 1 MiB of constants still gives way to the next, since no run is charged for those.
An edit makes a new program, whose classes are all loaded and compiled anew.

## Lent tasks
A loan's words were written as variable-length numbers, so a double took ten bytes. That was 13 ns a request in a profile of `evening` on two nodes, of 570 outside its sampling. Words that are mostly wide now go as they are.
The rest of the tasks' own machinery was 28 ns there, and their checkpoints, collections and batches most of what remained.

## One graph, cut three ways at once
The graph was built four times, and its paths were counted for each cut. The cut that was made meanwhile was for many shards, but `million` is a shuffle, so that one was thrown away.
There is now one graph, in flat arrays, and both likely cuts are made beside the choice. In one profile each, the client's main thread went from 2.1 core-seconds after the wiring to 1.1. The cuts are the same.

The parallel collector with huge pages took the submission from 11.2 s to 10.5 on four busy cores. That is within the noise, so a chosen heap still gets the default collector.

On 64 machines, before this change, the objects were wired after 5.6 s, the run was accepted after 8.8, and the first result came after 12.6. Of those last 3.8 s, fetching took 0.6, a cold peril 0.8, a first hop 0.8, and cold policies and books 1.0.
So **7 s is out of reach** while the wiring has one thread.
