# A node whose name could not be resolved exited with 2, and was never started again

**Found by** a tester of the clients and the operator's tools.

**How it showed.** A founder that was killed as soon as it answered was started again while the name server was down. The shipped unit does not restart after exit code 2.

**Cause.** That gave 1 only once the node had recorded its first join, which comes a moment after a founder can answer. The tester's script falls into that moment only at times.

**Fix.** A name that is not known always gives 1.

**Test.** `LocalFolderTest.aNodeWhoseNameIsNotKnownYetMayBeStartedAgain`.

**Cost.** Under the unit, a node with a misspelt address keeps restarting, and says why each time.
