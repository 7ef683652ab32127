# Another build's folders counted as damage

**Found by.** An independent review.

**How it showed.** A local cluster was started again with a later build. It never came up, and the message pointed to `idem
cluster recover`, which exited with 0 and forgot every run. Half an hour later the results had been collected as garbage.

**Cause.** No file named the folder's format, and records carry no versions. Every reader took bytes that it could not decode for
damage, and carried on without them.

**Fix.** A folder names its format in the names of two empty files (`FolderFormat`), which no torn write or flipped bit can
change. A node, `cluster up` and `cluster recover` refuse a used folder that has another number or none, with exit code 2 and
before they change anything. `results --data` still reads the index and blobs of a folder without a number, and refuses one whose
index it can't decode. The other way round, `identity` has gained a field, so that older builds fail on it before they open a seat
(by reading).

**Test.** `OtherFormatTest` keeps a cluster that `1aa4a72` made. Its two cases of refusal fail without the fix. `StoredShapesTest`
compares every stored record with a list that is kept for the format, so a change can't go unnoticed. It does not see a change to
a file that no `RecordCodec` writes.

**Cost.** A change of format. No node runs on a folder of an earlier build, even of one whose records happen to be the same. Its
results are fetched with `--data`, without those that only its seats knew to be confirmed, which are marked `unconfirmed`.

**Format 2** only adds to format 1, so a node takes such a folder over by marking it (`FolderFormatTest`). `RecordCodec` numbers the kinds of a sealed interface by name, so an added kind is marked `@Since`.
Three node processes of `5b89789`, with two finished runs and one that had a checkpoint, were killed and started with format 2, one of them half way through its takeover. The finished runs were fetched unchanged, a new run
finished, and the old build then refused the folders. The unfinished run kept its results and failed, as a run does under any other build.
