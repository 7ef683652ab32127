# A loop lost its stores if it made an object that it never read

**Found by** a tester of the core, in two generated programs. Reducing one of them led to the cause.

**How it showed.** `for (...) { marks[i] = 1; int[] scratch = new int[400]; }` left `marks` at zero once it was hot, with exit code 0. So did a loop whose new array was only written to, or was the field of an object that nobody read.
In code that is not rewritten, a store to a field in front of a loop was lost in the same way. Which shapes failed depended on the collector, and most did with the ones that nodes use.

**Cause.** The optimizing compiler of JDK 25.0.3 orders the stores to one type of array, or to one field, through each allocation of that type. When it removes the allocation, it may lose the stores that came before (most likely JDK-8327963).

**Fix.** No allocation of the program's can be removed any more. That takes three things.
- [Escape analysis is off](jit-restores-a-copy-wrongly.md), so only an allocation without any use is removed.
- `ReduceFieldZeroing` is off, so a store to a new object is a use of it. The constructor of every class of the program's that has a field makes such a store.
- The rewrites hand each new array without an initializer to `Allocations.use`, which the compiler can't see through. So they do with an object of the JDK's that is made without arguments,
  since an unused `new CRC32()` lost the updates of another.

The two flags alone made it worse: of 120 loops of this kind, 16 were wrong before, 27 with the flags, and none with the rewrite as well. Turning off `UseTLAB` also cures it, but sends every allocation through the JVM's slow path.
The code of the JDK and of the engine is not rewritten. It could still be hit where it makes an object that it neither writes to nor keeps, and [some such places](jit-loses-stores-beside-an-empty-text.md) were found later.

**Test.** In `MiscompiledTest`: `anUnusedAllocationTakesNoStoreWithIt` and `anUnusedObjectOfTheJdksTakesNoStoreWithIt`, which need the rewrite, `aStoreInFrontOfANewArrayIsNotLost` and `aChoiceBetweenNewObjectsLosesNoStore`.

**Cost.** A new object's fields are zeroed before they are set. Each call of `use` takes four bytes of code and one volatile read. See [the measurements](../why-the-optimizing-compiler-stays.md).
