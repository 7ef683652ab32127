# An input that was a broken link was left out

**Found by.** An independent review.

**How it showed.** With one of two files a link to a share that was away, a program that adds up all its files gave 40 for 100,
and `verify` agreed.

**Cause.** `FolderInput` kept what `Files.isRegularFile` accepted, and that turns every error into "false".

**Fix.** Whatever is neither a file nor a folder, once links are followed, is refused by name with exit code 2. That covers pipes,
devices and links to themselves. `verify` lists the results with the same class, so it refuses such entries there too.

**Test.** `FolderInputTest.anEntryThatLeadsToNoFileIsRefusedByName`.

**Cost.** None, but that such a folder must be tidied first.
