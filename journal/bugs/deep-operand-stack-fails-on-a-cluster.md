# The check accepted code that no node could load

**Found by.** An independent review.

**How it showed.** A polynomial of degree 64 around a call failed on a node with `ClassFormatError`.

**Cause.** The whole operand stack was passed to one saving method, which may have only 255 words of arguments.

**Fix.** The operands beyond the first 127 are moved to spare locals, and saved as those are. The check also has the JVM
verify the suspendable classes, so any other mistake of that rewrite shows at submission.

**Test.** `UnusualCodeTest.aFrameIsSavedHoweverManyOperandsItHolds`, which failed before.

**Cost.** The check links each class twice. Not measured.
