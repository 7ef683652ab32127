# Of two binary footprints, `oasis` took the one that Oasis does not

**Found by** a tester of the clients and connectors, who read OasisLMF `5de99c0`.

**How it showed.** With a stale `footprint.bin` beside a current `footprint.bin.z`, the losses were those of the stale one.

**Cause.** Oasis prefers the zipped form, if its index is there. `oasis` preferred the other.

**Fix.** It follows Oasis.

**Test.** The second half of `ReportsTest.aZippedFootprintGivesTheSameBytes` fails without the fix.

**Cost.** None.
