# `--reuse` and `--key` gave the old result for an object with new bytes

**Found by** an independent review, and staged by a tester of the known losses.

**How it showed.** Behind a gateway whose ETag is made of a file's time and size, a file got other bytes and kept its time. `--reuse` published the old rate, and `--key` gave the old run.

**Cause.** Nodes remembered an object's hashes by its name, size, ETag and time, and none of those need follow the bytes.

**Fix.** Each submission looks each object up, and takes the remembered hashes only if the server gives the same version's ID or the same checksum (`Hashed.isSurelyOf`). Any other object is read again, as a folder's files are.

| option | verdict |
| --- | --- |
| Trust an ETag that was seen to be the bytes' MD5. | It needs no request, but an MD5 can be shared, and a test had two such objects with one time. It also needs a second hash, the sizes of an upload's parts, and the server's clock. |
| Read everything each time. | Right, but a what-if on a large input would take as long as its reading. |
| Trust a version's ID or a checksum. | Chosen. The server derives neither from a file's time. |

The other remembered hashes were checked too. The client's `HashCache` is by a fingerprint of all the bytes, and a node's chunks by their hashes.
The archive's note that it has checked a file (`CheckedVersions`) went by the time of writing, so a file that was overwritten with that time kept counted as sound, and the retention rule could take the cluster's copy.
It now goes by the time of the last change, which can't be set. In S3 it trusts only an ETag in the form of a digest.

**Tests.** `BucketInputTest.andSoTheyAreWithTheSameTimeToo` replaces a case that asserted the stale answer. `evenIfTheServerKeepsNoChecksum` and `AlteredArchiveTest.aResultThatWasOverwrittenWithItsSizeAndTimeKeptIsArchivedAgain` are new.

**Cost.** One `HEAD` for each object at each submission, 16 at a time on each server, and a whole reading of objects with neither sign. Nodes hash each object once more after the upgrade, and `idem archive` reads an archive in a folder once more.
