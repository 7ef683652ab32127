# A loop that set a flag only in its last iteration failed to compile

**Found by.** An independent review, by reading.

**How it showed.** A loop set a boolean field under the same test that later ended it. Its kernel's bytecode did not verify, so a node would have logged a warning and left the loop scalar. No result was wrong.

**Cause.** A kernel may assume that an iteration does not stop, so the field never changed. That made it a sum of zeros, and the code for sums took any type that it did not know for a double.

**Fix.** Only ints, longs, floats and doubles become sums.

**Test.** "A variable changes only in the iteration that ends the loop", in `hard-loops.txt`. It fails without the fix.
