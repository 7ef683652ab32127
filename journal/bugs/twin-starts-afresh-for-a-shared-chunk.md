# A twin started afresh for a chunk that two of its results shared

**Found by** a tester of the core, by reading. No saved result was at risk, since a twin saves none.

**How it showed.** In the simulator, we deleted a chunk of a twin's open result, as the collector would. The twin started from its beginning. It might have done so each time, and the run that it confirms would never have ended.

**Cause.** A chunk is kept while it is open, or while a saved result names it. A twin's claim ends the first and keeps no bytes. So a chunk that a second open result shared could be collected after 30 minutes, unless the run had cut its own result in the same places.
The leader then refused the second claim, since too few disks had its bytes.

**Fix.** The leader counts no copies for a claim, of which only the hash is used.

**Test.** `TwinTest.aTwinNeedsNoChunkOfWhatItClaims` fails without the fix.

**Cost.** None. The leader asks the disks less.
