# Records were written without their accessors

**Found by.** A tester of what programs compute.

**How it showed.** `Json.write` and `Dataset.write` wrote a record's fields, where a loop over `row.loss()` writes what an overridden accessor returns.

**Fix.** `OwnAccessors` gives each record with an accessor of its own a method that calls them all, and the writers call that. Reflection would have needed rules in the check, in the keys for reuse, and for a pause inside an accessor.

**Test.** `JsonTest.aRecordIsWrittenAsItsAccessorsShowIt` and `RecordTablesTest.aRowIsWrittenAsItsAccessorsShowIt`.

**Cost.** Such a program writes other bytes than before. Other records are untouched.
