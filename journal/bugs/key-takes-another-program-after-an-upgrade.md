# After an upgrade, a key gave a changed program the old program's results

**Found by.** A tester of upgrades.

**How it showed.** A jar published a rate from a library on its `Class-Path`. After an upgrade and a change of that library, `submit --key` exited with 0 and wrote the old rate.

**Cause.** Between builds, `Origin.hasProgramOf` compared only the jar's name and hash. Those leave out libraries, and all of a bundled example. Twins were admitted by the same test.

**Fix.** An `Origin` has a `ProgramDigest`: the hash of every class file that the check read, as the compiler wrote it. Between builds, a program is the same if that hash is,
or if its rewritten classes are, or if the jar is and names no library outside itself. The last two also serve the runs of version 0.2.0, which have no digest.
Their class files are dropped when they stop, so nothing more can be known of them, and in any other case the key is refused.

**Test.** `KeysAfterAnUpgradeTest`, which exited with 0 for the changed library without the fix, and `OriginTest` for runs without a digest.

**Cost.** One more field in the stored format and the protocol. The key of a run of version 0.2.0 may be refused for an unchanged example, or jar with libraries. The message points to `idem wait`.
