# The client's locale changed the names of input files

**Found by.** An independent review.

**How it showed.** `zürich.csv` was `zÃ¼rich.csv` under a Latin-1 locale, which changed a result, and under `C` it could not be
read.

**Cause.** `FolderInput` took names from `Path.toString()`, and resolved them again. Both use the locale's encoding.

**Fix.** A name is the path's bytes, from its URI, decoded strictly as UTF-8, and the `Path` is kept beside it. A name that is not
UTF-8 is refused. Names are not normalized, so a copy that changes them from NFC to NFD is another input, and `verify` says so.

**Test.** `FolderInputTest.aNameIsItsBytesAsUtf8OrIsRefused`.

**Cost.** None.
