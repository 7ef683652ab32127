# A first state could hold the decoders' shared row anywhere, and a MIME encoder nowhere

**Found by** the design of [the roles](../roles.md), and by a tester who gave an object `Base64.getMimeEncoder().withoutPadding()`.

**How it showed.** An altered client could hand its program the row for unmappable bytes, which the decoders of every run share. The honest program with the encoder failed on the cluster, since that holds the JDK's own line break.

**Cause.** The filter judged a shared array by itself, though what matters is who holds it.

**Fix.** `SharedArrays` lists the places in which one may be. The row may be in a table to which only fields of the JDK's decoders refer, and bytes may be in a Base64 encoder. Anywhere else, a shared array that is not empty is refused.

**Test.** `ImageFilterTest.rejectsTheRowThatAllDecodersShare` and `acceptsSharedArraysWhereTheJdkPutsThem`, which tries every charset's decoder. Both failed without the fix.
The JDK was not searched for further honest holders of its arrays.

**Cost.** Reading a first state takes one more test of type for each reference.
