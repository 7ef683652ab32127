# `verify` passed over an altered name of the program

**Found by** a tester of the clients and the operator's tools.

**How it showed.** A manifest of `hello` that said `catloss` was called identical.

**Cause.** The names were never compared.

**Fix.** An example's name must match. A jar may be renamed, since its hash is recorded, and `verify` notes that.

**Test.** `TrueRecordsTest.anExampleIsKnownByItsName` and `aJarMayBeRenamed`.

**Cost.** None.
