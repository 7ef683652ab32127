# A Python setting of 1.125 was read as 1125

**Found by.** A tester of the clients and data formats.

**How it showed.** With decimal commas in `settings.csv`, `settings={"loading": 1.125}` saved 562,500 for 562.5.

**Cause.** The client wrote `1.125`, and in that file the point separates thousands.

**Fix.** Since the fix of [the decimal mark](csv-decimal-mark-from-other-columns.md), such a value is refused rather than misread. But the user gave a number, so the client now writes it as `1.125e0`, which has one reading in any file, and the same scale as a decimal.
Other numbers and all strings are written as before, and a sweep's folders keep their names. The Java client takes only strings.

**Test.** `test_a_number_has_one_reading_beside_decimal_commas`, in the Python client's tests.

**Cost.** A program that reads such a setting as text sees the exponent. The input differs from that of 0.2.0, so a key that 0.2.0 used for it is refused.
