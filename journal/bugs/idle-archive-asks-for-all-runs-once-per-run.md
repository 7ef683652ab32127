# An `idem archive` with nothing to add asked for all runs, once for each run

**Found by.** A tester of the operator's tools.

**How it showed.** With 250 kept runs it moved 41.9 MB, where 0.3.0 had moved 0.7. With 1,209 it took 72 s, and 42 s of the leader's CPU.

**Cause.** Since [it compares every run's hashes](archive-keeps-other-bytes-and-the-rule-deletes-the-run.md), it lists each run's results. The client took each listing for news, and had the witness vouch for it with a status of all runs.

**Fix.** The witness has already vouched for the status that listed the run as over. A listing that shows the same end and count is no news, and any other is vouched for as before. That holds for a first `archive` too, which 0.3.0 also made quadratic.

**Test.** `ManyArchivedRunsTest`.

**Cost.** None. It still reads one listing and one manifest for each kept run.
