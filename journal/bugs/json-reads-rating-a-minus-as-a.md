# JSON took the rating "A-" for `A`

**Found by.** A tester who worked as a new user.

**How it showed.** "A-" gave the constant `A`, as a value and as a map's key. The member "shock-10" filled `shock10`, and the key "7d" was the number 7.

**Cause.** Constants were looked up as members were, without any dash, underscore or space. Keys went straight to `Double.parseDouble`.

**Fix.** A constant may differ only in capitals, and in a space for an underscore. Members are found by `Spellings`, as columns are. One that is doubtful or fits two components is refused, even where others are ignored.
A key must be a plain decimal. `Json.write` throws if two keys of a map have one text. The other conversions were read and left: each number is parsed once, from its text to its own type.

**Test.** `JsonTest.aSignOrASuffixMakesAnotherValue` and `twoKeysWithOneTextAreNotWritten`.

**Cost.** "flash-flood" and "FlashFlood" no longer give `FLASH_FLOOD`. The manual never said that they did.
