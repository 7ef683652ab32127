# Input that stays in S3

**Problem.** `--input s3://` was downloaded to the client's temporary folder, hashed there at every submission, and uploaded to four of five voters.
So it had to fit on the client and on each of those, and all of it crossed the client's link twice.

## Choices

**A chunk is still named by its hash, and its reference also says where it lies.** Then the cache, the keys of reuse and skipping, twins, `--key` and the manifest needed no change, and a replay can't read other bytes, whatever the server does.
The ETag and the version only find the bytes. They are not trusted to identify them during a run.

| option | why not |
| --- | --- |
| A table of places in the plan, beside the chunks | It has to be passed through the submission, the loaded program, the wiring's files and the rewiring process. A field of `BlobRef` reaches all of those, and costs no byte where it is absent. |
| Trust the ETag, and hash nothing | The manifest needs SHA-256, and a server that returns other bytes under one tag would give two histories. |
| Always read by version | That takes a right which many policies lack. Nodes ask with `If-Match` first, and name the version only once the object has been replaced. |
| Keep the hashes in the ledger | A terabyte is 131,072 chunks in every voter's heap. Each object's hashes are on one server, chosen by rendezvous hashing. If that is down, another reads the object again. |
| Let the client read with its own keys | Its wiring and the nodes could then see different servers, and every submitter would need keys. |

**The allowed places are each node's, in its environment.** They are checked where a node talks to S3, so a plan that was made by hand gains nothing, and again before the cache or a remembered hash is consulted.
At first they held for every submitter. [Each client now has its own](#places-for-each-client).

**Readers of the same bytes shared one fetch,** though they named different places. That ended with places for each client.

## The first figures

The input was 16 objects of 128 MiB in MinIO, on loopback. Three nodes each had a heap of 1 GiB and a data folder on a `tmpfs` of 500 MB, and the client had 512 MiB and no keys. The program is the tests' `Scan`, which weighs every byte, and whose wiring reads none.
All of that, with the server, shared four cores of a machine whose load was about 100, so the times are rough. Every run gave the same sum, and `verify --fast` found the one with the kill identical.

| | target | measured | verdict |
| --- | --- | --- | --- |
| Four times a node's disk, through a killed node | it runs | 13.3 s, against 11.0 to 12.4 without the kill. A failing server is only in `BucketInputTest`, on 16 MiB. | met, but not both at once |
| The first submission is accepted | | 10.3 s, of which about 6 are hashing | |
| A later one is accepted | 2 s | 3.1, 2.8 and 3.3 s, of which 0.8 are the client's start | missed on this machine |
| From acceptance to the result | 70% of plain downloads | 7.3, 8.9 and 8.4 s, against 1.2, 1.0 and 1.3 s for eight `curl`s to `/dev/null` | missed: 11 to 16% |

The scan was not profiled. Beyond a download, each byte is hashed, written to the cache with a checksum, read back and summed, on the server's own cores. A part of two chunks also never triggers reading ahead.

## An independent review

It used MinIO on loopback, three nodes, and a node with certificates.

**It found one stale answer.** Hashes were remembered by name, size and ETag, and an ETag is usually an MD5. After an object was replaced by the other half of a published pair with one MD5, `--key` and `--reuse` gave the old result.
A plain submission failed, and its advice to submit again never helped. The same memory held a dead version's ID after the same bytes were written again and the old version was deleted, so a replacement failed a run although the bucket kept versions.
The listing's time of writing is now remembered too, which costs no request. It is in the answer and not in the file's name, since a node that checks a plan knows no time, and would otherwise hash every object again.
Two such writes within one tick of the server's clock still look alike. Only reading every byte at every submission would close that.

These held:
- The receipt, results and manifest were a folder's, but for the run's identity, with empty objects, odd and non-ASCII names, nested folders, a folder's marker, sizes at a chunk's edge, gzip, Parquet, `SHA256SUMS` and `--set`. So was the receipt of 1,100 objects with `--input-from`. A wrong `SHA256SUMS` was refused.
- After an edit of the same size, `--key` was refused and `verify` named the file. `--reuse` of a `--remember` run gave the reference's receipt after that edit, and after a deletion and an addition.
- An object that was replaced or deleted during a run failed it by name, or, with versions, left the reference's receipt.
- A node and the server were killed together, and the server was paused in another run. Both gave the reference's receipt.
- A sibling prefix, a path with `..` and a reader's certificate were refused. Neither key was in any data folder, log, status, manifest or archive.

## A node does the only wiring

The client checks the code, lists every object in the `WiringFiles`, and sends an empty plan. The node that already repeated a submitter's wiring now makes the only one.

That alone would miss the 2 s. The node's process takes 2 to 4 s to start, check and wire, and splitting a CSV file reads all of it. A warm spare process would have mended only the first.
A wiring is a function of its program, input and terms, so the leader remembers the last 64 by the hashes of those. One whose blobs have been collected is refused like any submission, and forgotten.
A twin never takes one. The client still reads `settings.csv` and lists of checksums, since `--set` and `SHA256SUMS` are its work.

## Places for each client

| option | verdict |
| --- | --- |
| In the certificate | Chosen. Every node knows them from the connection, with no new state, and the owner's key alone can grant them. To change them takes a new certificate. |
| In the ledger | Not built. Every server would need a lease on them, as it has for revocations. |

| way round | what closes it |
| --- | --- |
| Listing, hashing or reading through a node | `BucketService` holds each request to its sender's places, before its cache or its memory. |
| A list of files that names another's object, or a jar that does | `RewireProcess` holds each fetch and each question for a hash to the submitter's places. The plan keeps only files that the wiring has opened, and so hashed. |
| Another's hash under one's own place, or under none | The cache's key has the place. Reuse needs equal hashes, which the first wiring has made the submitter show. |
| An unpacked gzip file, which was an ordinary blob that any reader could fetch | It is no longer stored. Each node unpacks what it reads, from the object's start, and keeps 16 streams to go on from. |

Results, logs, objects' states and the names and hashes of an input are still open to every reader.

## The scan

The input was 16 objects of 128 MiB in MinIO, read by `bench/tables/ScanBytes.java` on three nodes of one core and 1 GiB. All shared four cores with AVX-512 and SHA instructions, on a busy machine. The builds ran one after the other, three rounds each.

| build | from acceptance to the end, s | eight `curl`s, s | the nodes' core-seconds |
| --- | --- | --- | --- |
| a file for each chunk | 5.2, 5.5, 5.5 | 0.9, 1.0, 0.9 | 14.5, 15.7, 18.2 |
| `PassingChunks` | 3.7, 3.9, 3.0 | 1.1, 0.9, 0.9 | 9.9, 10.5, 8.9 |

A profile had put writing and deleting the files at four times the reads from the socket. Chunks now pass through arrays that are used again. The price is that a program which reads everything twice fetches it twice.

The target of 70% is out of reach on shared cores. The server and `curl` take about 2 core-seconds for a pass, and SHA-256 alone took about 3.
Two CRCs in its place would cost a tenth of that, by reasoning. They were not built: an ETag is an MD5, so whoever can write the object could then give a replay other bytes.

**Where the rest goes,** on four cores that nothing else used. A warm pass took 2.4 to 2.7 s, and eight `curl`s 0.6 to 0.7, which is 27%. The nodes used 7.5 core-seconds, and MinIO 1.9, where whole objects cost it 1.1.
A profile of three passes had 4.9 core-seconds a pass in the nodes' Java threads: 1.35 in SHA-256, which is the 1.5 GB/s that OpenSSL reaches there, and 0.65 in reading sockets. Nothing else took over 0.15, and the JVM's own threads had the other 2.6.
The server, the hash and the sockets alone thus take 1.0 s of four cores, which is the whole of the target. Nothing was changed.

## Parquet by column

Hashes of small blocks, in a blob for each object, would have been a second way to check bytes. Chunks may have any size, so the hasher instead also cuts a Parquet object at its columns, and remembers both cuts.
The client takes the finer while the plan stays under 65,536 chunks. In `BucketInputTest` a run then fetches under a tenth of the file.

`SumSplits` summed one of seven columns, in 1.5 GiB and 72 million rows, on the same cores. DuckDB took 0.4 to 0.7 s from the page cache.

| change | the whole command, s | until it is accepted, s |
| --- | --- | --- |
| before | 5.9, 5.6, 5.6 | 2.0, 1.9, 1.9 |
| cuts at columns, with `PassingChunks` | 5.6, 5.0, 5.0 | 2.1, 2.1, 2.0 |
| the client checks the code while it lists the objects | 4.5, 4.2, 4.1 | 1.4, 1.6, 1.5 |

The guess that the other columns' bytes were the cost was wrong, at least on loopback. Snappy in Java leads the profile, then the program's loop, and the JIT compiles the program and the tables' classes anew for each run. Acceptance alone takes three times DuckDB's time.

## What is left
1. **Both targets of speed,** as above. Neither was measured with a server on cores of its own.
2. **The first wiring of a CSV file** fetches one chunk at a time, and runs without the optimizing compiler.
3. **Many readers of one object** each fetch it from the server, since `ChunkPeers` picks its tracker among a chunk's holders.
4. **Keys that expire.** Nodes read them once, from their environment. A refusal fails the run.
5. `verify` still downloads the whole input to its temporary folder.

[Packing results](store-for-terabytes.md) was not begun. `BlobFolder` and `DurableFiles` are the only classes that know where a copy lies, but a dozen tests and the checker of the promises damage `blobs/copies/HASH` by name, and must learn to damage a pack.
