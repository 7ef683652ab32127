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

**The allowed places are each node's, in its environment, and hold for every submitter.** They are checked where a node talks to S3, so a plan that was made by hand gains nothing, and again before the cache or a remembered hash is consulted.
Runs are not private, so any reader already sees whatever a program publishes from them. A list for each submitter is not built: see below.

**Readers of the same bytes share one fetch,** though they may name different places. The first draft would have failed a run because another run's copy of the same bytes had been deleted. A failure now names its chunk, and the others try their own.

## Figures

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

## What is left
1. **A node does the only wiring.** The client still wires, and reads what the wiring reads, one chunk at a time and through a node. For CSV that is every byte, at every submission. `FirstWirings` already has a node wire from `WiringFiles`.
   The client must send that list for all objects, with no plan, and `Rewirer` must derive `handedOver` itself. `Candidate` and `Origin` take a `CheckedProgram` today, which is the larger part of the change. Gzip files need unpacking there too.
2. **Places for each submitter.** Put them in the certificate or the ledger, and check a run's `WiringFiles` in `Rewirer`. `ChunkCache` and `ChunkPeers` find chunks by hash alone, so a plan could name a cached chunk as an ordinary one. The key must then include the place. Reuse from another submitter's run needs the same check.
3. **Parquet by column.** A node fetches whole chunks of 8 MiB, since those are what it can check. Hashes of smaller blocks, kept in a blob for each object, would let it fetch one column. The sum against DuckDB was not measured again, and has no reason to have improved.
4. **Many readers of one object** each fetch it from the server, since `ChunkPeers` picks its tracker among a chunk's holders.
5. **Keys that expire.** Nodes read them once, from their environment. A refusal fails the run.
6. `verify` still downloads the whole input to its temporary folder.

[Packing results](store-for-terabytes.md) was not begun. `BlobFolder` and `DurableFiles` are the only classes that know where a copy lies, but a dozen tests and the checker of the promises damage `blobs/copies/HASH` by name, and must learn to damage a pack.
