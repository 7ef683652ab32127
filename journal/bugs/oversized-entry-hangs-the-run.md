# A long name kept a run from ever saving

**Found by.** An independent review.

**How it showed.** An object with a name of 4.2 million letters published a small result. The run was still running after 75 s,
with nothing in any log.

**Cause.** The trace of a result names objects, and travels in the entry that saves it. The log refused that entry, and only a
submission looked at the refusal. `Fail` could be too large in the same way.

**Fix.** A span keeps at most 400 characters of a name, and `Fail` 8,000 of its reason, from both ends. Any other large command
[goes in pieces, or fails its run](commit-too-large-for-the-log.md).

**Test.** `LargeEntryTest.anObjectWithAnEnormousNameSavesItsResult`, and `PartialEntriesTest` for `Fail`.

**Cost.** Very long names are shown shortened in traces and in the reason for a failure.
