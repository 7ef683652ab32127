# Confirmed writes to S3, through Amazon's SDK

**Problem.** S3 sends the status of a multipart upload's completion before it has finished, and may then send an empty body. Our client took that for success. The archive then noted a listing
that lacked the result as checked, so `idem archive` repaired nothing, and the retention rule deleted the only copy. An independent review showed that on a mock. It also showed that a bucket
under Object Lock takes no upload without a checksum header, and that `rclone serve s3` names an XML root otherwise than we insisted on. All came from our own handling of the protocol.

## What counts as written
| option | verdict |
| --- | --- |
| The status alone, as before | It is the bug. |
| The ETag | It is no MD5 in a bucket that encrypts, or for an object in parts. |
| A `HEAD` after each write | It shows a size, and an earlier object may have that size. |
| Reading every object back | It is sure, and doubles the traffic. |
| **The server's echo of our SHA-256, or else a read** | Chosen. MinIO echoes it, also for parts. Other servers pay for the read. |

The notes under `checked/` were made from a later listing. They now name the versions that the writes confirmed, and the hashes that those must have, and every result must be in the listing.
So no earlier note matches, and each run that a cluster still has is read once more. A result is now hashed whole: the check by chunks read only one of two equal chunks.

## What the SDK left to us
- It takes an empty body or a web page for an answer with no fields, so `WholeAnswers` fails such a try.
- It has no timeout for a body that the server stops reading, so `Connections` keeps that guard.
- I guessed that handing it an empty profile would keep it from the user's. It parses those first all the same, and one bad line failed every command. Two system properties point it elsewhere.
- Profiles and machines' roles stay unsupported. Nothing needs them yet, and no test may ask a metadata address.

## Transfers
These are seconds of `bench/s3/run`, three runs of each in turn, with MinIO over loopback on the same four cores of a busy machine.

| client | first request | 512 MiB up | down | 3,000 files of 1 KiB up | down |
| --- | --- | --- | --- | --- | --- |
| Before | 0.10 | 1.37-1.64 | 0.57-0.60 | 2.5-2.9 | 1.5-1.7 |
| **The SDK on the JDK's connections** | 0.57-0.71 | 2.00-2.09 | 0.63-0.73 | 3.5-5.1 | 2.5-2.7 |
| The same, with no thread for a small request | 0.55-0.76 | 1.91-2.03 | 0.60-0.83 | 4.0-5.0 | 2.4-3.3 |
| The SDK on Apache's client 5 | 0.87-1.25 | 2.07-2.27 | 0.59-0.79 | 4.5-7.1 | 2.6-3.3 |

The last two were edits of one to three lines in `Connections`, and gained nothing. The SDK's Netty client needs Netty 4.1, and we have 4.2.
So the move costs half a second for each command that uses a bucket, about 0.5 ms for each small request, and a third more for a large upload, which both sides now hash twice.
By reasoning, a real link's latency and bandwidth hide the last two. `cluster train` does not yet cache the SDK's classes.

Over TLS, two clients submitted 14 runs under a retention rule of 2 s, while MinIO was killed ten times. The rule deleted all 14, and each then verified from the archive.

## The start of other commands
The SDK is 30 jars and 8 MB. A command that uses no bucket loads none of its classes, but the JVM opens every jar, which takes about 5 ms. These are medians in ms of 50 runs of each in turn, without the launcher or a cache.

| class path | `--version` | `check hello` |
| --- | --- | --- |
| Before | 680 | 1,006 |
| With the SDK, sorted by name | 669 | 1,004 |
| The SDK's jars last | 691 | 993 |
| Also Idem's and picocli's first | 653 | 967 |

The build has the SDK's jars last and Idem's first, and the launcher starts three fewer processes. Through the launcher, `check hello` took 878 ms before and 863 after, and in another series 818 and 808.
With trained caches, where the order gains nothing, four series gave 570 and 583, 546 and 555, 597 and 617, and 904 and 906; the first two were before the launcher's change. The fastest run of each series was the new build's.
That is up to 3%, on a machine whose load was up to four times its cores, and between builds that differ in more than this. A class loader of the SDK's own would end it. It was not built,
since tests would then load the SDK otherwise than users do, and nodes will need it too.

On a 32-core EPYC that ran nothing else, `505b6631` and `053201a6` then took three turns each, through the launcher and without sources beside it. Each figure is the median in ms of 11 starts.

| | before | after |
| --- | --- | --- |
| `check hello` | 931, 922, 834 | 922, 871, 923 |
| `check hello`, with trained caches | 752, 714, 675 | 799, 713, 724 |
| `--version`, which uses no such cache | 646, 655, 588 | 690, 667, 601 |

The means are 1%, 4% and 4% higher, but one build's turns differ by up to 11%, since they were over a minute apart. That settled nothing.

So we ran `check hello` 42 times in each of six ways, shuffled within each round, on such a machine, without AVX-512. These are means in ms, with their standard errors.

| | `505b6631` | `ee1ba1dd` | `ee1ba1dd` without the SDK's jars |
| --- | --- | --- | --- |
| no caches | 941 ± 10 | 938 ± 10 | 924 ± 10 |
| trained caches | 746 ± 8 | 763 ± 9 | 762 ± 8 |

Without caches the start is no slower. With them it may be 2% slower, which is 1.4 standard errors, but taking the SDK away gains nothing. So a class loader of its own would not help, and we changed nothing.
