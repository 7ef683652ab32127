# A run could get an input that its submitter had not meant

**Found by.** Testers of the clients and of the store.

**How it showed.** `--input-from` a twin gave no files. A file `app` was accepted beside a result `app/0.bin`, though no folder can hold both for `verify`. A jar whose name ended in `catloss` got that example's sample input.
`--out` under an `s3://` input, and an archive inside any input, were accepted, and became part of the next run's.

**Cause.** None of these was looked for. The test of a place knew only local folders.

**Fix.** Each is refused with exit code 2, and only the example has a sample.

**Test.** `ChosenInputTest`, `BucketOutTest.resultsDoNotGoAmongTheInput`, and a line of `ConfirmTest`.

**Cost.** None.
