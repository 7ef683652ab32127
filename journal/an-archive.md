# An archive, and a witness

**Problem.** Results lived only on nodes' disks. And in two known cases a cluster gives stale answers, since nothing on its machines can show that they have all gone back.

## Who archives
The leader could archive every run unasked, and hold the retention rule back until it had. But the cluster has only the input that the wiring handed to objects, so the client must upload the rest anyway. Every voter would also need the bucket's keys,
beside the programs that it runs. So clients archive, and `idem archive` sweeps up. The price is that a detached run waits for somebody to do that.

Inputs are stored by hash, since a nightly run's input is mostly last night's. Results are stored by name, since they are what other tools read.

## The library
[Amazon's SDK has since replaced it](confirmed-writes-to-s3.md).

`aws-lightweight-client-java` is one small jar with no dependencies, and we give it its endpoint and keys. Amazon's SDK and MinIO's were not tried: each brings many jars, which every command and node would have on its class path.
The library signs requests and parses XML. We use neither of two other parts, after reading them:

- Its retries end when an answer's headers have come, and it does not compare a body with its length. `S3StoreTest` cuts the last byte off each download.
- Its multipart stream queues parts without bound, and completes the upload when it is closed, even after a failure to read.

## The witness
A mark is a version of the ledger and the draw of the leader that wrote it, as on a disk. A client lists the marks, then asks for a status, checks that the leaders' history includes them, and writes its own before it reports anything.

One object that clients overwrite would need a conditional write, or a slow client could put an older mark over a newer. So each mark is an object of its own, and a client deletes only those that it has found its own to include.
If two histories both leave marks, both are refused. A recovery writes a mark with a higher count of recoveries, which outdates all others.

The nodes still serve a stale history to a client without the archive. Having them consult it would stop every restart while it is away.
