# An independent review of sent values, CSV, checksums, S3 and `oasis`

It wrote none of them. It judged by plain Java, by the numbers that it had written into files, by the bytes in a bucket, and by the build `505b6631`.

## What it found
Each fix has a test.

| fault | how it showed | now |
| --- | --- | --- |
| A tree behind `unmodifiableSequencedSet` arrived as a hash table, and so did the `keySet()` of `unmodifiableSortedMap(tree).reversed()`. | A case-insensitive set missed its keys. The JDK's class for the first does not extend its unmodifiable set, and the second is an anonymous class. | Both keep the comparator. `KeyOrderTest` now lists every set and map in `java.util`, and fails for one that is neither known nor excused. |
| A `SequencedSet` in access order arrived as a plain `Set`. | A cast failed. | It stays sequenced. |
| `--input s3://` trusted the listing. | With a size that lagged behind the object, a CSV file was cut short, and the exit code was 0. Listing twice can't tell, since both listings lag. | Each read is compared with the listed size and version. |
| A server's message was printed as it came. | A mock quoted the access key and the session token. | Both are replaced by their variables' names. |
| The advice for `claims/year=2027/0.csv` was a `--set` that can't be parsed. | Following it gave another refusal. | It names `csv-settings.csv`. |
| `oasis` refused any folder without a number of samples, and any that had a user's own `run_analysis.sh`. | `505b6631` ran both. | See below. |
| `oasis` passed over an option on a script's continued line. | Folding stayed off. Oasis writes no such line, but an editor may. | Lines are joined. |

**The number of samples.** The old manual gave no default, and the old build took 0. Going back to that in every folder that is not a run's would again give PiWind's own settings tables with only a header.
So 0 is taken, and printed, only where nothing but moments and averages is asked for.

**Versions are compared only in downloads.** A bucket that encrypts gives the same bytes a new ETag at each write, so two clients that archive one run would otherwise refuse each other's index.

## What held
| subject | what was tried |
| --- | --- |
| Values | 12,000 random collections, with 12 kinds of key, nested comparators and up to four views, each probed with lookups and changes. They went through requests, replies, tasks, children and the wiring, and waited in objects. After the fixes all behaved as in plain Java, where that does not throw, on the reference and on four nodes of which two were killed. |
| S3 | A proxy before MinIO lost every first answer, cut bodies with and without a length, swallowed objects, parts, completions and the manifest, stripped checksums, and redirected. Each gave the right bytes or an error. `rclone serve s3` still works. |
| Retention | `505b6631` archived four runs. One result was then deleted and one overwritten. After the upgrade a rule of 2 s spared all four until `archive` had read them, and the two until they were repaired. It also spared a new run whose result was swallowed. |
| CSV | 40,000 files in one notation each, with four separators or one column, were read whole and in splits, which always agreed. No declared file was refused. Only `5.775` between commas, in a file that shows no comma, was misread, as the rule has it. 6,000 tables from `TableWriter` read back. 600,000 rows gave their exact sum in splits of 1 KiB and of 16 MiB. No number in 195 variants was misread. |
| Marks and sums | A declared mark reached objects, tasks, ranges, gzipped files, collections and `--input-from`. Nested lists found a change that kept a file's size and time. Old manifests verified, also with a stale list; one whose CSV is now refused names the build to use. |
| `oasis` | The 13 financial cases and three of PiWind's match. Six folders with other settings or with checksums gave the old build's bytes. |

## What was left
- Only the first 1,000 rows show a mark. A column that settles later is refused until the mark is declared. Between commas, a first `"12,5"` after those rows, in a column that is not read, casts no doubt on `250.000`.
- A row of totals is read as a row, as the manual says.
- A listing that lacks a whole file can't be noticed without a `SHA256SUMS`.
- A `SHA256SUMS` that is signed in place is refused, and `rollup` takes a `SHA256SUMS.asc` among the claims for a table, and refuses it.

## The changed tests
| test | verdict |
| --- | --- |
| `TravellingKeys` | It had lost its only case of repeats that merge on arrival, since a tree now keeps them. `OutOfAViewThatHoldsRepeats` restores that. |
| `LivelyCollections` | As strict: the comparator still runs while the entries are written. |
| `CsvReadingsTest`, `CsvAsSavedTest`, `AmbiguousCsvTest` | Each reading that went is now a refusal, or follows the new rule for points between commas. |
| `BucketTest` | It has both cases of `S3EndpointTest`, with the same sizes. |
| `TasksTest`, `Conditions` | The old seeds remain, and three are added. The draws are kept. |
| `leftovers.py` | It has the same judge and deadline as `spilling.py`, and twice the faults that do not need a spill. It was read, not run. |
