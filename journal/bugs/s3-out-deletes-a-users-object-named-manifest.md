# `--out s3://BUCKET/PREFIX` deleted whatever lay at `PREFIX.manifest`

**Found by** a tester of the clients and connectors.

**How it showed.** A user's own JSON at `totals.manifest` was replaced by Idem's manifest, with exit code 0.

**Cause.** Only a file was checked for being a manifest. In S3, any text that could not be parsed passed for another run's.

**Fix.** `ManifestOption.isTaken` asks the same of a file and of an object, before the run and again before the write, since a file that appeared during the run was overwritten too. A file now needs the whole first word of a manifest, where any beginning of it did.

We then went through every place where a command deletes or overwrites.

| place | verdict |
| --- | --- |
| Results under `--out`, in a folder or in S3 | They overwrite nothing. |
| The archive, and its witness | Every key has a run's identity, a hash or the cluster's name in it. |
| `trace --out`, `sign` | They replaced any file. They now replace only a trace, or a file of a signature's size. |
| `generate` | It replaced a user's `settings.csv`. It now refuses a file with other bytes, before it writes any. |
| `new`, `cluster issue` | They overwrite nothing. |
| Python's `out="s3://…"` | It made a local folder `s3:`. It now goes to the bucket, as with the command. |

**Tests.** `BucketOutTest.anObjectOfTheUsersInTheManifestsPlaceStays`, `UsersFilesTest`, and Python's `test_results_for_s3_go_to_no_local_folder`.

**Cost.** Up to four more small requests for each command with `--out` in S3.
