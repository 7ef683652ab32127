# An audit in parts, and `replay`, passed altered records

**Found by.** A tester of the verdicts. A test of every line and file in every mode then found more.

**How it showed.** `verify --part 1/1` exited with 0 after a file was added, the receipt zeroed, or a failure invented. So did `--sample 100%`, and a `replay` of every object.
They also passed reworded or omitted failures and waits, altered samples of a hash, and the word `disputed`. Parts passed a tape that was cut, if any object had failed.
`replay` passed another program, input or result file. Every mode passed impossible words on the `run` line, and a plain `verify` an `entry` line for an example.

**Cause.** Each mode had its own list of what to compare. One flag for the whole run excused every unserved request. By reading, a plain `verify` compared no tape with the reference.

**Fix.** All modes begin with `RecordCheck`. A part also computes the receipt from the manifest's lines, requires a tape for just the objects that served, and compares its objects'
failures and waits (`TroubleOwners`). Only an object that halted or was left waiting may have unserved requests. What one waits for depends on those, so its senders run too.
A plain `verify` hashes the tapes that the reference would write (`TapeHasher`).

One gap stayed, and [was closed later](parts-pass-forged-children.md). A record has one sum for all children, and does not say whose they are. If they belong to objects of several parts, a sum that is forged along with the receipt looks,
to each part, like a true record in which the others' children did something else. Each part says so, and prints its share. The children themselves are repeated, so no result escapes.

**Test.** `AlteredRecordsTest`. Without the fix, all 28 cases of an altered record failed, and the 8 of a true one passed.

**Cost.** Every part and every `replay` hashes all files in `--out`, tapes included. A part of a run that was left waiting may repeat more objects. `replay` with a changed program still runs, but exits with 1.
