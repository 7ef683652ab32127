# Checksums of input

**Problem.** A CSV file that was cut short reads as a sound one with a smaller last number. Nothing in the file can show that, so only a hash from its source can.

**Where.** Every command gets its program from `ProgramOptions.check`, and the manifest already needs each file's hash. So the check compares those hashes, and reads only the list. The list is parsed first,
so a missing file is refused at once. The hashing runs beside the wiring, and a mismatch is reported in place of whatever the wiring made of the damage. With a list, a submission waits for the hashes
before it cuts its shards; that was not timed. Checking in `FolderInput` would have missed buckets and `--input-from`, and bypassed the cache of hashes.

**`verify` does not refuse.** An archive has a run's settings as `--set` merged them, so they never match the list, and are passed over if they are the record's. And a build before 0.3.0 ran whatever the list said.
Such a record is true to its input, so it gets a note. My first exemption knew only `settings.csv`, and missed the table of decimal marks.

**Names.** Lists are often made from the folder above, or with whole paths, as PowerShell's always are. One beginning that all names share is dropped. A wrong guess at a name can't pass a damaged file, since the hash must still match.
`shasum -U` hashes other bytes than are stored, and its lines are refused. The tests' forms for BSD and Windows were written from memory of those tools; `sha256sum`, `shasum` and `openssl` were run.

**`rollup`** passes over a short list of names. Spark's own rule, any name that begins with `_` or a dot, would silently drop a file `_late.csv` that earlier builds summed, and would sum a Delta table's replaced parts.
