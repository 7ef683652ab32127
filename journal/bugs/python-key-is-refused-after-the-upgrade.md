# After the upgrade, Python's retry with a key was refused for a float such as 1.125

**Found by.** A tester of the clients.

**How it showed.** A keyed sweep that had run on 0.3.0 was repeated, and was told that its run had another input.

**Cause.** That client sent `1.125e0`, and [today's](python-number-gains-an-exponent.md) adds the exponent only where the table needs it.

**Fix.** A retry adds it to each number that has it in the keyed run's record. A string is never changed.

**Test.** `KeysTest.aNumberIsTheSameWithoutTheExponentThatAnEarlierClientGaveIt`.

**Cost.** A keyed submission with a float asks the leader for its key once more.
