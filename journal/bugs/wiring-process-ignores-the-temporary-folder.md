# A process that wired a run again ignored the chosen temporary folder

**Found by** a tester of the operator's tools, by reading.

**How it would show.** Large gzip input is unpacked into the temporary folder, and a message says to name another with `IDEM_JAVA_OPTS` if that is full. The process that wires a twin, or a run after an upgrade, still used `/tmp`, and so would fail.

**Cause.** Those JVMs were given only fixed options.

**Fix.** They are given their parent's temporary folder.

**Test.** `ScratchSpaceTest`, for a node's processes. A twin's gets the same options, and has no test of that.

**Cost.** None.
