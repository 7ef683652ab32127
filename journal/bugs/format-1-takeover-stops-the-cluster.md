# An early folder of format 1 was taken over, though its log could not be read

**Seen.** Three nodes of commit 05ca3aed were stopped, and started with 0.1.0. Each marked its folder as of format 3, so that the old build
refused it, and then failed to apply its log.

**Cause.** The stored records changed four times while the format's number stayed 1. To take a folder over was only to mark it, and nothing read it first.

**Fix.** The importer knows all five layouts, finds the one that fits by reading, and changes nothing until it has read every record. See
[stored-formats](../stored-formats.md).

**Test.** `OtherFormatTest.anOldClusterServesTheSameRunsAndTakesNewOnes`, on a cluster that 05ca3aed made, and
`ImporterTest.aFolderIsLeftAsItIsIfAnyOfItCannotBeRead`.
