# A build is named by its code

**Problem.** Nodes compared only the version, which stays `0.1.0` while the source changes. Two builds that encode a
request or a checkpoint differently would have worked on one run. So would two in turn, if the whole cluster was restarted.

**Options.** The first two were rejected by reasoning.

- *The commit's hash.* It misses uncommitted changes, differs when only a document has changed, and an archive has none.
- *A hash of the sources, written by the build.* It needs another plugin, and is stale when an IDE compiles.
- *Chosen: a hash of the compiled files* of `api`, `verifier`, `engine` and `cluster`, made at start from the CRCs that
  their jars list. It was equal for a strict build, a plain build of a fresh clone in another folder, and the unpacked
  classes, and changed with one constant in the engine.

A first version, with streams and MD5, took 135 ms of a cold JVM on a busy machine. Plain loops took 72 ms, or about 25 ms
once the jars were open, as they are in a node.

Every connection compares the hash, also a client's that only reads, since its requests and replies are code too. Each run
records it with the JDK's version, and a leader fails a running run that has another.

**Limits.** It guards against mistakes, not against an attacker. It does not cover the libraries' jars, and a comment that
moves a line changes it.
