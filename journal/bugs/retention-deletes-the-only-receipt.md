# The retention rule deleted a run whose archived record lacked its receipt

**Found by** a tester of the operator's tools.

**How it showed.** Five nodes were recovered from one disk, and `idem archive` ran before the others returned. It warned that no disk had some receipts and lists of input. A later `archive` called those runs "there already",
and the rule deleted them. 13 of 16 could then never be verified.

**Cause.** Any consistent manifest counted as whole, and one that named no input lacked none. A run whose jar was on no disk was reported as whole too.

**Fix.** A run is whole in the archive only with its receipt, its list of input and its jar. `archive` adds them when a disk has them again, and the rule waits until then.

**Test.** `PartlyArchivedRunTest`, for each of the three.

**Cost.** A run that has lost one of them for good must be deleted by hand, and is copied again by each `archive` until then. A run without input costs each `archive` one small fetch.
