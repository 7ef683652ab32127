# A pattern passed over `part-2.tmp`, and a folder read conversions beside their originals

**Found by.** A tester of tables.

**How it showed.** `part-*.csv` left out `part-2.tmp` and `.part-2.csv.tmp`. A folder's table counted `a.csv` again from Spark's `a.parquet/`, from `a.csv.save` or from `2027.tmp/`. All had exit code 0.

**Cause.** `TableFiles` had lists of the endings of drafts and copies, and passed whatever they lacked. They also applied only to a path's end.

**Fix.** Both rules are inverted.

- A file that the pattern misses only by its endings, or by a dot before its name, is refused unless that part is there, or its ending is known to be no part's. If it lacks the format's ending too, it must differ from a part only in its numbers, so `notes.rds` stops no `*.csv`.
- Two files or folders whose names agree up to a format's ending are copies, whatever follows that, unless both count on as the pieces of `split` do.

A folder named as a draft is refused too. And `*_EUR/*.csv` now finds `book=A_EUR/2.csv.gz`, which it missed since the pattern was folded and the partition's value was not.

**What can't be inverted.** A word that is added before the ending, as in `claims_north.csv` beside `claims.csv`, usually names another part. So those stay a list, which gains `-Copy1`, `_backup`, `_bak` and `tmp`.

A second tester's `a (2) - Copy.csv` beside `a.csv`, and `a.csv.002.save` beside `a.csv.002`, are refused too. `a_old.csv` beside `a.csv` is still read, since it may as well hold older rows.

**Test.** The new cases of both tables in `TableFilesTest`.

**Cost.** A file such as `part-2.bin` beside `part-1.csv` now stops `part-*.csv`.
