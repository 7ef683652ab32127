# Hidden copies and doubled parts were read as rows

**Found by.** A tester of a new user's work.

**How it showed.** Jupyter's `.ipynb_checkpoints` in a table's folder doubled a loss. So did a part beside its own gzip.

**Cause.** `TableFiles` took every file at any depth but a few markers.

**Fix.** Jupyter's folder is left out, since nobody can keep it away. Any other hidden file or folder, any backup, and any two parts that are named as copies are refused by name.

Leaving out all that is hidden, as Spark does, was the other choice. But Hudi keeps several versions of each part, and only its hidden folder says so. That table would have gone from refused to doubled.
Comparing contents would miss a copy that has since been edited, and refuse two parts that are rightly equal.

**Cost.** Downloads such as `export.csv` and `export (1).csv` must be renamed even if their rows differ. A copy under an unrelated name is still a part.

**Test.** `TableFilesTest`.
