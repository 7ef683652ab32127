# The Python client added an exponent to a number

**Found by.** A tester who worked as a new user.

**How it showed.** `Decimal("2.125")` reached a text setting as `2.125e0`.

**Cause.** Beside decimal commas, 2.125 may be two thousand, and with an exponent it can't. The client does not read `settings.csv`, so it always added one.

**Fix.** The client says which values are numbers. The command reads each back from the merged table, and adds the exponent only if that refuses it or gives another number.
So a table with semicolons or decimal commas still gets `2.125e0`, which is the same number with the same digits. The program may read that row either way, so no text suits both.

**Test.** `test_a_number_arrives_as_it_was_written_where_that_has_one_reading`. `test_a_number_has_one_reading_beside_decimal_commas` had no decimal comma in its input, and now has.

**Cost.** A retry with the `key` of an earlier build's run had other settings if it had such a number, until [that was fixed](python-key-is-refused-after-the-upgrade.md).

**Why the exponent stays there.** A later tester saw it again beside decimal commas. The caller gave a number, and the program gets that number with its digits, also if it parses the text itself. Only the wiring knows whether it will ask for text, and the table's hash is part of the input that it is wired from. A caller who means text gives a string, which is never changed.
